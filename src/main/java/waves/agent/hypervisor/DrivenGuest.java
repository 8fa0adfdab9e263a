package waves.agent.hypervisor;

import java.io.IOException;
import java.util.List;

/** One VM of a {@link DrivenHost}. Each call is that of {@link GuestMonitoring}, for this VM. */
public interface DrivenGuest extends MovingGuest {
  List<String> addresses() throws IOException;

  List<NetworkCard> cards() throws IOException;

  long sample(double windowS) throws IOException;

  GuestMonitoring.Pages samplePages(int mostBytes) throws IOException;
}
