package waves.lab.qemu;

/**
 * What runs the vCPUs of a lab's real guests. QEMU is given only one, so a guest that is to run
 * under KVM fails to boot on a machine without it, and is never emulated in its place.
 */
enum Accelerator {
  EMULATION("tcg,tb-size=1", "qemu", "<tcg><tb-cache unit='MiB'>32</tb-cache></tcg>"),

  /** libvirt refuses a domain of this type that has emulation's features. */
  KVM("kvm", "kvm", "");

  /** For bare QEMU's {@code -accel}. */
  final String option;

  /** The type of a libvirt domain. */
  final String domainType;

  /** What goes among a libvirt domain's features. */
  final String domainFeatures;

  Accelerator(String option, String domainType, String domainFeatures) {
    this.option = option;
    this.domainType = domainType;
    this.domainFeatures = domainFeatures;
  }

  /**
   * KVM if {@code WAVES_LAB_KVM} is 1, as {@code checks/kvm} sets it once KVM has run a guest. It
   * is not the default, because a machine can have a {@code /dev/kvm} that runs none. See
   * journal/kvm.md.
   */
  static Accelerator chosen() {
    return "1".equals(System.getenv("WAVES_LAB_KVM")) ? KVM : EMULATION;
  }
}
