from halls import ABC, ask, begin, site, told
from lab import CONTROL, main, until, vm


def play(lab):
    def halls():
        return {host[0] for host in lab.where().values()}
    vms = [vm(f"db-{n}", "a-1", 0.5, affinity_group="db", dirty_mb_s=330, hot_gib=0.45, max_throttle_pct=0,
              max_downtime_ms=400) for n in range(4)]
    begin(lab, site(lab, "site", ["a-1", "b-1", "c-1"], vms, ABC, allow_staging="true"))
    ask(lab, drain={"hosts": ["a-1"], "to_halls": ["hall-c"]})
    if not CONTROL:
        until(lambda: halls() == {"a", "c"}, 60, "the first member has crossed")
    ask(lab, steer_drain={"name": "a-1", "end": True})
    answer = lab.command(move={"vms": ["db-0"]})
    lab.say(answer)
    if not answer["accepted"]:
        return False, "the move was refused"
    moved = until(lambda: halls() == {"b"}, 45, every_s=0.5)
    told(lab, "db-0")
    return not moved, f"the group runs on {lab.where()}; the verdict is {lab.status()['verdict']}"


main(play)
