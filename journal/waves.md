# Waves, and who gets the rate

## The problem

A guest's writes cost bytes for as long as its move lasts, and an idle link costs time. So the night is shortest
with as few moves as fill the links, none of them waiting. Every figure below is the ratio from one run of
`waves simulate --allow-staging`. The alternatives are in commit 00ef028, chosen with `-Dwaves.trial=NAME`, and
19135db removes them. `seed 12` is `waves generate --vms 800 --seed 12`.

| design | trial | `write-heavy` | seed 12 | `forty-group` | `fourteen-hot` |
| --- | --- | ---: | ---: | ---: | ---: |
| rolling, busiest writers first, ending together | | 1.097 | 1.111 | 1.060 | 1.327 |
| a barrier after each of the plan's waves | `barrier` | 1.168 | 1.160 | 1.550 | 1.749 |
| twice the streams at half the rate | `slow-streams` | not run | 1.164 | 1.202 | 2.046 |
| the oldest move first | `oldest-first` | 1.102 | 1.111 | 1.062 | 1.327 |
| no priority for long moves at the end | `no-tail` | not run | 1.113 | 1.071 | 1.392 |

## What was chosen

**Rolling.** A barrier sends the same bytes, and idles the links while each wave's longest move ends. Waves remain
only as the operator's view of the night.

**Few fast streams, and the remainder to the calmest guest.** The room is seldom a whole number of streams, and
groups take streams from others, so someone is always slowed. Slowing the calmest saves half a percent where
guests are busy, and nothing where they are alike.

**Ending together.** A move that would take nearly all of the rest of the night is launched out of turn and served
first, and so is one on a host or rack with that much backlog. Before that, one 64 GiB guest that had waited for a
quiet spell cost `chatty` 40 s on nearly idle links.

## Where the rest goes

On `kestrel` the ratio is 1.039. From its schedule: 2.7% is what the guests would resend alone, at full speed, in
their quietest spells; 0.2% is members of large groups waiting for each other; 0.1% is guests that moved in a busy
spell; 0.6% is never leased, mostly the lanes' allowances; 0.3% is leased and carries no memory, mostly TLS.

## What failed

- Narrower slack on the allowances, finer ranks by writes, and a shorter look past busy hosts changed nothing
  beyond the spread between runs.
- A move whose hosts had not yet answered counted as stalled, so it did not count as standing ready either. The
  simulator answers in 2 ms and hid it. A loaded cluster admitted all 1,200 VMs of `six-hundred` at once.
- Seven moves a night on `kestrel` were throttled to 99% and aborted though they were ready. The router had given
  one lane a few bytes a second, it never opened, and the leader waited for it. A convoy that is ready is now never
  throttled further.
- `forty-group` kept its undeclared mesh apart for too long (0.0163 TB of chatter), because long moves of VMs that
  talk to no one started among its members. Those now start later.
- Ending together first put all 1,200 VMs of `six-hundred` in flight, half of them parked, for a ratio of 1.112. That
  doubles the agents' and the leader's work, so the number parked is now bounded, and it takes 1.149.
- That bound counted convoys and not VMs, and moves launched in their turn escaped it, so 909 were still in flight. It is
  now applied where rate is handed out, and the longest moves go first: about 700 in flight, and 1.137. With no bound, the
  same order gave 1.124 with 1,094 in flight. Of the 13.7%, 5.8% is resent pages, and about 4% is the site's four
  losses of the leader. Most of the rest is that 1,200 like moves on 622 streams leave 41 streams idle in the second half.
- The chatter of `forty-group` swung between 0.013 and 0.019 TB from seed to seed. Its undeclared mesh was sometimes last,
  where long moves of silent VMs run among the others so as to end together. VMs that nothing ties to a talker now go
  last, and rate is kept for a group's members while their lanes open.
- Letting moves begin on the last crumbs of a rack that sets the end gained 0.7% on one hall and lost 0.4% on another.
