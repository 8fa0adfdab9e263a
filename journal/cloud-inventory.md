# Following a cloud, and mending its records

## Where the cloud's word is kept

Files and a cloud both describe a guest, and both change during a night. The options were weighed by reading the ledger;
only the last was built.

| option | why not |
| --- | --- |
| send a whole merged inventory at each change | its cost grows with the site, and the next `survey` would undo it |
| edit the files' rows in the ledger | nothing could tell afterwards whose word a field was |
| declare a VM for each server | Nova and the agent would race over whether it exists. A server that is still building would count as never seen, and hold its rack |
| **keep the cloud's rows apart, and lay them over the others** | chosen |

The cloud's rows name no host. The agents already say where a guest runs, so other people's migrations need no code.
Closed hosts and needs reach the planner as impediments and refusals, which it had already.

The first form planned again after every record. Each move changes its server's task twice, so a change of task alone no
longer counts. A task also blocks nothing: a blocked VM makes `evacuate` refuse, and a tenant's reboot must not.

## Which hosts Nova would accept

Placement's allocation candidates looked right, and are not. A booking claims room, so a full destination would drop out
of the candidates of the very guest that is booked to it. The inventory takes each provider's capacity and traits
instead, again only when its generation changes, and the ledger does the sums as for any host.

No API tells a host's cell, or which filters the scheduler runs. A flavor's aggregate property therefore counts only if
the server's own host meets it. Refusals teach the rest.

## Whose migration is it?

Nova's answer to a request names no migration, and its time stamps are whole seconds of another clock. Matching by time
would take the last booking's refusal for this one's. So the leader remembers the newest id before it asked. A new
leader adopts a migration that is under way, and otherwise asks again, which Nova takes only for a server with no task.

## When is a request lost?

A plain time limit is wrong. While a conductor is down the order waits in its queue, and a reset server would be moved
later behind the log's back. The source's heartbeat passes through the same queue and a conductor, so time counts only
while heartbeats arrive. The limit is 70 s, since Nova ends a lost call by itself after 60.

On Nova 2025.1, with the conductor killed while it waited for the scheduler, the request was given up after 76 s. The
allocation was moved back and the state reset 3 s later, and all records agreed. The migration's own record stays
`accepted`, which no API can change.

## What the mock had wrong

A server that is in no cell yet has an empty name in libvirt, which was taken for a lack of rights. And Neutron answers
400 to any call on the bindings of a port with no server, so a booking waited for ever to delete one. Both showed in the
first evacuation of a real cloud.

## Size

An import of 100,000 servers on 2,000 hosts, from a stand-in over TLS that takes 15 ms a call, took 120 s on three
shared cores. About half was two calls to Placement for each host, one after another. With eight at once it took 26 s.
Each ran once, and the cores were busier during the first.

Looking at each booking every second filled a real API of one thread on crowded cores: with nine bookings, reads took
43 s of one minute, and requests timed out behind them. A move that is going well is now looked at every 4 s, with one
call, and callers share one list of services.
