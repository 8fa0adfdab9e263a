# A drain's return is told loosely

Open. Seen in labs of `examples/demo` and `examples/drains`. No guest is harmed, and no fix has been tried.

| steps | expected | got |
| --- | --- | --- |
| `drain --hall hall-a --to hall-b --name h`, `return`, `drain --pause return-h`, `cancel VM`, `why VM` | "cancelled", as the return's report says | "moved", which is true only of drain `h`. The reply to `cancel` counts no VM. |
| `drain --rack ra-1 --to hall-c --name r1`, a plain `return`, and `return --drain r1` while its copies run (seen once) | every VM on its own host, as the reply says | The copies that the plain `return` had begun go on to other hosts of the hall, and have 0 attempts in the report of `return-r1`. |

In the first, a cancel removes the VM from the return, so status falls back on the last request that moved it.
