"""The nights that can be played. Each is judged by the common items and by its own."""
from . import churn, crashes, defects, disks, drains, five, machines, published, racks, ruled, staged, steering, storm
from . import targets, way_back

SCENARIOS = {each.name: each for each in (storm.SCENARIO, five.SCENARIO, five.SNAPSHOTS, crashes.SCENARIO,
                                          steering.SCENARIO, staged.SCENARIO, churn.SCENARIO, racks.SCENARIO,
                                          way_back.SCENARIO, defects.SCENARIO, storm.DISTANT, ruled.SCENARIO,
                                          published.SCENARIO, machines.SCENARIO, drains.SCENARIO, disks.SCENARIO,
                                          targets.SCENARIO)}
