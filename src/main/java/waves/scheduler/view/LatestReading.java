package waves.scheduler.view;

import waves.planner.links.LinkReading;

/** What a link's counters last said, and when. */
record LatestReading(LinkReading reading, double atS) {}
