"""A survey of unknown traffic, a night like a published plan, `waves return`, and a night with no compression."""
import csv
import json
import time

from .. import clients, hall
from ..night import SETTLE_LIMIT_S, Scenario, meanwhile, wait_until
from .ruled import PROGRAM

FLOWS = ("plain-0", "plain-1", 1200), ("plain-1", "plain-0", 800), ("search-1", "plain-4", 1000)
HALL = hall.Hall(flows=FLOWS)
SURVEY_S, RELEARNT_S = 90, 5
# Its 1.5 GiB cannot cross in this time.
LATE, TOO_SOON = "writer", {"not_after": 1}
# Neither the planner's own choice nor a worse one: the two hosts share a rack.
SWAPPED = {"b-1": "b-2", "b-2": "b-1"}


def learn_flows(night, random):
    cluster, file = night.cluster, night.cluster.out / "sampled.csv"
    body, words = clients.survey(cluster.site, HALL)
    night.operator.command((body, words[:2] + ["--for", f"{SURVEY_S}s", "--write-traffic", file]))
    with file.open(encoding="utf-8-sig") as rows:
        cluster.recorder.add("flows", by="the survey", flows=[(row["from"], row["to"], float(row["mbps"]))
                                                              for row in csv.DictReader(rows)])
    night.damage.kill([night.await_leader()], random.uniform(1, 2))
    night.await_leader()
    time.sleep(RELEARNT_S)
    cluster.recorder.add("flows", by="a new leader", flows=[(flow["from"], flow["to"], flow["bytes_per_s"] * 8 / 1e6)
                                                            for flow in night.caller.read("/v1/traffic")["flows"]])


def publish(night):
    cluster, file = night.cluster, night.cluster.out / "plan.json"
    plan = json.loads(cluster.run("plan", cluster.site, "--json").stdout)
    moves = [move for wave in plan["waves"] for move in wave["moves"]]
    for move in moves:
        move["to"] = SWAPPED.get(move["to"], move["to"])
    file.write_text(json.dumps(plan))
    cluster.recorder.add("published", hosts={move["vm"]: move["to"] for move in moves})
    return file


def finish(night, number):
    wait_until(night.idle, SETTLE_LIMIT_S)
    night.caller.read("/v1/vms", stage=f"evacuation-{number}")


def play(night):
    operator, random, site = night.operator, night.random("published"), night.cluster.site
    late, _ = night.files("too-soon", HALL.changing({LATE: TOO_SOON}))
    night.cluster.cli(["plan", late], expect=3, late_window=True)
    with meanwhile(night.over, *night.viewers()):
        learn_flows(night, random)
        plan = publish(night)
        operator.command(clients.evacuate_like(site, HALL, plan))
        night.damage.fail_over(random)
        operator.command(clients.survey(site, HALL))
        finish(night, 1)

        operator.command(clients.go_back())
        night.damage.fail_over(random)
        operator.command(clients.go_back())
        finish(night, 2)
        operator.command(clients.go_back())

        operator.command(clients.evacuate(*night.adopt("raw", HALL._replace(compression=False))))
        night.damage.fail_over(random)
        night.settle()
        night.end()
        for number in (1, 2):
            night.report(f"earlier-{number}", "--evacuation", number)


SCENARIO = Scenario("published", play, hall=HALL, on_resume=PROGRAM)
