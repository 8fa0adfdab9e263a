"""The nights that can be played. Each is judged by the common items and by its own."""
from . import churn, crashes, five, staged, steering, storm

SCENARIOS = {each.name: each for each in (storm.SCENARIO, five.SCENARIO, five.SNAPSHOTS, crashes.SCENARIO,
                                          steering.SCENARIO, staged.SCENARIO, churn.SCENARIO)}
