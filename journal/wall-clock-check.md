# Checking the leader's time of day

**The problem.** A leader whose clock was 27 s ahead stamped an `evacuate`, and every window in seconds stayed 27 s late once the clock was
mended (seed 71504 of 01573503). Another took a start time for past, and a later leader moved a VM before it (109516 of 1680f08c).

| option | why not, or why |
| --- | --- |
| Stamp the command with the hosts' median | It guesses who is right, and says nothing. |
| Keep each agent's offset from its reports | Idle agents send none, and an old offset moves with the very leap that it should show. |
| Refuse every `evacuate` under a wrong clock | A hall may have to be emptied at once, and a wrong deadline only misleads a forecast. |
| **Ask seven agents, for a command with a start or windows in seconds** | Chosen (`WallClockCheck`). It is refused if most that answer within 1 s differ by over 2 s. |

An answer is compared with the span from the question to its arrival, so a slow message never looks like a wrong clock. At first the command was
taken if nobody answered in that second, so a wrong clock passed whenever the agents were frozen or cut off. Now all connected agents are then asked each second,
and after 8 s of silence it is refused. Only a cluster that has never had an agent takes it unchecked: it has no second clock, and can move nothing. `WrongClockTest` covers it.
