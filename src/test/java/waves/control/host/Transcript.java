package waves.control.host;

import java.util.ArrayList;
import java.util.List;
import waves.control.proto.Attempt;
import waves.control.proto.IndexDisks;
import waves.control.proto.Lane;
import waves.control.proto.Outcome;
import waves.control.proto.Report;
import waves.control.proto.ToScheduler;

/** Writes down what an agent does to its guests, and keeps its latest report. */
final class Transcript implements HostEffects {
  private final List<String> lines = new ArrayList<>();
  Report report = Report.getDefaultInstance();
  int polls;
  int listings;
  boolean deputyResumed;
  boolean hasProgram;
  double owedUntilS = NOTHING_OWED;

  /** What has happened since the last call. */
  List<String> take() {
    List<String> taken = List.copyOf(lines);
    lines.clear();
    return taken;
  }

  @Override
  public void send(String scheduler, ToScheduler message) {
    broadcast(message);
  }

  @Override
  public long epochMs() {
    return 0;
  }

  @Override
  public void broadcast(ToScheduler message) {
    if (message.hasReport()) {
      report = message.getReport();
    }
  }

  @Override
  public boolean hasResumeProgram() {
    return hasProgram;
  }

  @Override
  public void runResumeProgram(String vm) {
    lines.add("program");
  }

  @Override
  public void index(IndexDisks order) {
    lines.add("index for " + order.getForS());
  }

  @Override
  public void superseded() {
    lines.add("superseded");
  }

  @Override
  public void logWentBack() {
    lines.add("start over");
  }

  @Override
  public void startSending(Attempt attempt) {
    lines.add("send");
  }

  @Override
  public void throttle(Attempt attempt, double throttle) {
    lines.add("throttle " + throttle);
  }

  @Override
  public void stop(Attempt attempt) {
    lines.add("stop");
  }

  @Override
  public void release(Attempt attempt, boolean resume) {
    lines.add(resume ? "cancel and resume" : "cancel");
  }

  @Override
  public void receive(Attempt attempt) {
    lines.add("receive");
  }

  @Override
  public void inspect(Attempt attempt) {
    lines.add("inspect");
  }

  @Override
  public void resume(Attempt attempt) {
    lines.add("resume");
  }

  @Override
  public void destroy(Attempt attempt) {
    lines.add("destroy");
  }

  @Override
  public void pause(Attempt attempt) {
    lines.add("pause");
  }

  @Override
  public void settle(Attempt attempt, Outcome outcome) {
    lines.add("settle");
  }

  @Override
  public void landed(Attempt attempt) {
    lines.add("landed");
  }

  @Override
  public void wakeAt(double atS) {}

  @Override
  public void list() {
    listings++;
  }

  @Override
  public void sample(String vm, double windowS) {}

  @Override
  public double lease(Attempt attempt, List<Lane> lanes, double untilS) {
    return owedUntilS;
  }

  @Override
  public boolean dismissDeputy(Attempt attempt) {
    return !deputyResumed;
  }

  @Override
  public void poll(Attempt attempt) {
    polls++;
  }

  @Override
  public double closeStream(Attempt attempt) {
    return owedUntilS;
  }
}
