# A long pause just after a destination's libvirt was killed

**Open, and not traced. Found by** `QemuLabIT`, twice, on five or six cores of a machine whose load was twice its cores.

One guest stopped 0.4 s after a daemon was killed, and stayed stopped for 14 s. The fault explains 7 s at most. Another stopped a second
after the kill, for 1.4 s against a limit of 1 s. Every guest ran once, and moved in the end. The runs' folders were not kept.

**A guess.** The restarted daemon probes QEMU before it answers, which is slow on crowded cores, and a guest that was committed to it waits
for that. The stream's keeper and the long frames were both new, and have not been ruled out.
