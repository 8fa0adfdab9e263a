package waves.planner.assessment;

/** Whether a hall can be emptied live and in time. */
public enum FitAnswer {
  FITS,
  /** The answer depends on something that is not known. Each such thing is an {@link Unknown}. */
  NOT_KNOWN,
  DOES_NOT_FIT
}
