package waves.cli.status;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.cli.text.VmText;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.VmStatus;

@Command(name = "why", description = "Say what one VM is waiting for, and what would free it.")
final class WhyCommand extends ClientCommand {
  @Parameters(paramLabel = "VM", description = "The VM.")
  String name;

  @Override
  public int run(ApiClient client) throws IOException {
    VmStatus vm = client.vm(name);
    print(vm, out -> VmText.printWhy(vm, out));
    return Exit.OK;
  }
}
