package waves.planner.work;

import java.util.List;
import waves.site.HallPair;
import waves.site.SwitchWindow;
import waves.site.Vm;

/**
 * What moves as one: a declared group, or a lone VM.
 *
 * @param name the group's, or the VM's
 * @param vms those that still have to move
 * @param drain the most urgent of its VMs'
 * @param halls the one that it leaves, and the one that it is planned for
 * @param split part of its declared group has crossed already
 * @param staged a declared group that cannot commit at once, and may cross VM by VM
 * @param throttled as far as its writes are known, it converges only under a throttle
 * @param cluster shared by units that talk mostly to each other
 * @param bytes predicted on the wire, resent pages included
 * @param startS forecast, from the moment of the backlog
 * @param releaseS on the same clock, when its window lets it begin
 * @param pressingS when its window lets it wait no longer for its turn
 * @param closesS the last moment for its stop, or for the first if it is to be staged
 * @param timeS how long it takes with the links to itself
 * @param follows VMs that it waits for, since they could not cross under its chatter
 */
public record Unit(
    String name,
    boolean declared,
    List<Vm> vms,
    String drain,
    HallPair halls,
    boolean split,
    boolean staged,
    boolean throttled,
    int cluster,
    double bytes,
    double startS,
    double endS,
    SwitchWindow window,
    double releaseS,
    double pressingS,
    double closesS,
    double timeS,
    List<String> follows) {

  /** On a clock that begins so much later. */
  public Unit sooner(double byS) {
    return new Unit(
        name,
        declared,
        vms,
        drain,
        halls,
        split,
        staged,
        throttled,
        cluster,
        bytes,
        startS - byS,
        endS - byS,
        window,
        releaseS - byS,
        pressingS - byS,
        closesS - byS,
        timeS,
        follows);
  }
}
