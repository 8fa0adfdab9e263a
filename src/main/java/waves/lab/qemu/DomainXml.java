package waves.lab.qemu;

import com.google.common.xml.XmlEscapers;
import java.nio.file.Path;

/** The definitions of the lab's libvirt guests. Nothing in them is there for the agent. */
record DomainXml(String vm, long memoryBytes, Path witness, Accelerator accelerator) {
  DomainXml(String vm, long memoryBytes, Path witness) {
    this(vm, memoryBytes, witness, Accelerator.chosen());
  }

  /** With the lab's firmware in place of a BIOS. */
  String bare(Path firmware) {
    return domain("<loader type='rom'>%s</loader>".formatted(escape(firmware)), "");
  }

  String linux(LinuxImage image, String commandLine, Path disk) {
    return domain(
        "<kernel>%s</kernel><initrd>%s</initrd><cmdline>%s</cmdline>"
            .formatted(escape(image.kernel()), escape(image.initramfs()), commandLine),
        """
        <disk type='file'>
          <driver name='qemu' type='raw'/><source file='%s'/><target dev='vda' bus='virtio'/>
        </disk>
        """
            .formatted(escape(disk)));
  }

  private String domain(String boot, String devices) {
    return """
    <domain type='%s' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
      <name>%s</name>
      <memory unit='b'>%d</memory>
      <os><type arch='x86_64' machine='pc-i440fx-8.2'>hvm</type>%s</os>
      <features><acpi/>%s</features>
      <on_reboot>destroy</on_reboot>
      <devices>
        <controller type='usb' model='none'/><memballoon model='none'/><serial type='null'/>%s
      </devices>
      <qemu:commandline>
        <qemu:arg value='-chardev'/><qemu:arg value='socket,id=witness,path=%s'/>
        <qemu:arg value='-mon'/><qemu:arg value='chardev=witness,mode=control'/>
      </qemu:commandline>
    </domain>
    """
        .formatted(
            accelerator.domainType,
            escape(vm),
            memoryBytes,
            boot,
            accelerator.domainFeatures,
            devices,
            escape(witness));
  }

  private static String escape(Object text) {
    return XmlEscapers.xmlAttributeEscaper().escape(text.toString());
  }
}
