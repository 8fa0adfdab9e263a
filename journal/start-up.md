# Starting quickly

`plan` for 9,000 VMs should take 2 s, the JVM's start included. Its first version took 1.5 to 2.3 s,
and 0.65 s of that was spent on a hall of 14 VMs too, so loading and compiling classes mattered.

Three runs each on the 9,000-VM `kestrel` site, pinned to two cores of a busy 32-core machine:

| JVM | seconds | cost at build time |
| --- | --- | --- |
| defaults | 1.85, 2.01, 2.27 | none |
| ahead-of-time cache | 1.48, 1.72, 1.79 | 3.8 s |
| class archive | 1.28, 1.28, 1.32 | 1.2 s |
| ahead-of-time cache, C1 only, serial collector | 0.93, 1.03, 1.07 | 3.8 s |

The ahead-of-time cache was expected to beat the older class archive, and did not. The optimising
compiler costs more than it returns in a run this short. At 90,000 VMs it wins, but by little: 8.2 s
against 9.8 s, one run each.

So the launcher runs short commands with C1, the serial collector and a class archive made by the build:
1.2 to 1.3 s through `./waves`, unpinned. Servers, simulations and the audit keep the optimising compiler.
The root command loads only the subcommand that is named.

## Servers

The outside checker killed all three schedulers over a stopped guest, and the guest ran 5.8 s after they were
started, where 5 s are allowed. Starting is all processor time, so three on four cores wait for each other.

From the exec until one leads, with the lab's options, on four cores of a busy machine. Two runs each:

| step | seconds | cost for each build |
| --- | --- | --- |
| before | 5.7, 5.6 | |
| a class archive, trained on three schedulers and a simulated night | 3.7, 3.8 | 11 s |
| an ahead-of-time cache, trained the same way | 5.3, 3.9 | 21 s |
| the archive, with no Bouncy Castle on the class path, and the API after the election | 2.5, 3.4 | |
| the cache, the same, and an election as soon as a majority is up | 1.8, 2.9 | 14 s |

The cache was expected to be enough. But Netty loads the whole of Bouncy Castle if it finds it, and the JVM cannot
cache a signed jar, so each server now runs from a copy of the product without the jars that it does not use. On
that path one scheduler took 2.1 s of CPU from the archive, and 1.6 s from the cache at its trained address. The
cache won, and agents had one already.

Through the launcher, with the optimising compiler, the same start took 3.9 s, and that compiler a third of the CPU.
Its thresholds were raised tenfold. With Netty's trial key no longer stretched, that gave 2.4 and 2.8 s.

Making the caches before a first demo took that demo from about 70 s to 152 s on two cores, so the demo does not.
A server makes its own in the background, since a guest may be waiting for even its first start on a new build.

An agent's warm-up took 1.2 s on busy cores while a stopped guest waited. It now comes after the join in that case.

## The commands that talk to a cluster

`waves status` took a second, of which the leader's answer was 10 ms. Means of nine runs against an idle lab, on
three cores of a busy machine:

| start from | seconds |
| --- | ---: |
| the jar, as the archive did | 1.15 |
| the schedulers' cache (6c9bf04) | 1.05 |
| a class archive trained on `status` | 0.87 |
| an ahead-of-time cache trained on `status` | 0.62 |

Sharing the schedulers' cache looked free, since it held the client's classes already. But such a cache loads all its
classes at the start, and that one has 12,000. The commands now have their own (da21ee9), trained against
schedulers in another process. picocli is not cached, and still takes over 0.1 s.

## A thousand agents

The lab started an agent every 2.1 s of one core's time. That fitted one speed of machine. On a slower one the starting agents
piled up and starved the schedulers, whose connections timed out and were made again, which was more work still.

Now two agents for each core may be starting, and the next begins when one has tried every scheduler (79d1c03). The launcher
reads that in their logs. The schedulers' counts were the other choice, but across machines they include other launchers' agents, and
the schedulers may not be up yet.

`lab up` on `kestrel` with warm caches, on a 32-core virtual machine that ran nothing else. The two ran in turn, and other
changes lie between them:

| three runs each | daff9dc | 5fe5ab6 |
| --- | ---: | ---: |
| seconds until ready | 108, 88, 77 | 83, 80, 76 |
| connections lost and made again | 990, 609, 0 | 0, 0, 0 |

So pacing removes the collapse, and gains nothing on a machine that kept up before. On a host that was short of processors the old
launcher took 212 s and lost 2,581 connections. A trial with 32, 48 and 24 agents at once then took 142, 126 and 115 s and lost none.
The host grew quieter from run to run, so those say nothing of the best number.

What remains is the agents' own processor time, 1.5 to 1.9 s each with every core busy. Nothing in it stood out: under half is the
two compilers'. Raising the first compiler's thresholds, less inlining and a larger first heap each saved 7 to 13% at the median of
seven starts, well within their spread, and were left out.
