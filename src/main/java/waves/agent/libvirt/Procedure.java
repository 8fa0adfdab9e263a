package waves.agent.libvirt;

/** The calls of libvirt's RPC protocol that are used here. Their numbers never change. */
public enum Procedure {
  OPEN(1),
  QEMU_VERSION(4),
  CREATE_FROM_XML(10),
  DEFINE(11),
  DESTROY(12),
  XML(14),
  AUTOSTART(15),
  INFO(16),
  LOOK_UP(23),
  RESUME(28),
  SET_AUTOSTART(29),
  SUSPEND(34),
  AUTH_LIST(66),
  AUTH_POLKIT(70),
  POOL_LOOK_UP(84),
  POOL_XML(88),
  MEMORY_PEEK(104),
  IS_PERSISTENT(151),
  LIBVIRT_VERSION(157),
  JOB_INFO(163),
  HAS_SAVED_IMAGE(183),
  CREATE(196),
  STATE(212),
  CONTROL_INFO(229),
  UNDEFINE(231),
  SET_METADATA(264),
  METADATA(265),
  LIST_DOMAINS(273),
  BEGIN(302),
  PREPARE(303),
  PERFORM(305),
  FINISH(306),
  CONFIRM(307),
  DOMAIN_CAPABILITIES(342),
  COMPARE_CPU(393),
  CREATE_CHECKPOINT(411),
  CHECKPOINT_XML(412),
  LIST_CHECKPOINTS(413),
  AUTOSTART_ONCE(449),
  SET_AUTOSTART_ONCE(450),
  MONITOR_COMMAND(1),
  MONITOR_SUBSCRIBE(4),
  MONITOR_EVENT(6);

  private static final int MAIN_PROGRAM = 0x20008086;
  private static final int QEMU_PROGRAM = 0x20008087;

  final int number;

  Procedure(int number) {
    this.number = number;
  }

  int program() {
    return name().startsWith("MONITOR_") ? QEMU_PROGRAM : MAIN_PROGRAM;
  }
}
