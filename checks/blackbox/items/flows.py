"""An item on the traffic that the cluster learns from flow samples."""
from ..history import Unknown
from ..item import item, unless

TOLERANCE = 0.2


def sampled(h):
    if len(h.of("flows")) < 2:
        raise Unknown("the traffic was not read before and after a failover")
    return h.of("flows")


def halve_flow(h):
    sampled(h)[0]["flows"][0][2] /= 2


@item("flows", halve_flow, lambda h: sampled(h)[1]["flows"].pop(),
      lambda h: sampled(h)[1]["flows"].append(["shop-1", "writer", 1]), only=["published"])
def flows(h):
    """With no traffic.csv, a survey and then a new leader give every true flow within a fifth, and no other."""
    true = {(source, target): mbps for source, target, mbps in h.hall.flows}
    for reading in sampled(h):
        told = {(source, target): mbps for source, target, mbps in reading["flows"]}
        for pair in sorted(true | told):
            yield unless(abs(told.get(pair, 0) - true.get(pair, 0)) <= TOLERANCE * true.get(pair, 0),
                         lambda: f"{reading['by']} gave {pair} {told.get(pair, 0):.0f} of {true.get(pair, 0)} Mbps")
