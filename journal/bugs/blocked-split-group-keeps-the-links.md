# A split group that is blocked goes on copying, and starves the other moves

**Open.** A stall, with a forecast that is too early. No guest is harmed.

In a lab with one link, a staged group of five guests of 2 GiB, each writing 350 MB/s, had one member across. The other four were then
given `limits --max-downtime-ms 1`. Status called them blocked, with the right reason and remedy, but their copies went on: two of them
sent 24 GB each before they were given up. Two small VMs waited "for room on the links" for the two and a half minutes that this
lasted, while status said "in 7s for those that can move". Once the limits were loosened, everything moved within 25 s.

It showed under f16facc3's leader, under 2427b3e's, and under this build's after an upgrade from either. The cause is not traced. The guess
is that a split group's copies go first whether or not the plan has them as blocked. No fix has been tried.
