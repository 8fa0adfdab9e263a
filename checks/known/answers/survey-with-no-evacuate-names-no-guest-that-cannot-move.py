"""With the site that the install page writes, `survey` and `status --cold` name no guest that cannot move live."""
import time

from lab import CONTROL, SetUp, main, vm


def play(lab):
    site = lab.site(
        "site",
        {"a-1": "rack-1", "b-1": "rack-9"},
        [vm("web", "a-1"), vm("db", "a-1")],
        lab={"defects": [{"defect": "unmigratable", "target": "web"}]},
        **({} if CONTROL else {"evacuate": None}),
    )
    lab.up(site)
    survey = lab.cli("survey", lab.dir / "site", "--for", "5s", ok=None)
    time.sleep(5)
    cold = lab.cli("status", "--cold")
    dry = lab.cli("drain", "--host", "a-1", "--to", "hall-b", "--dry-run", ok=None)
    for done in survey, cold, dry:
        print(f"$ waves {done.args[1]}\n{done.stdout}{done.stderr}(exit {done.returncode})")
    if dry.returncode != 3 or "web" not in dry.stdout + dry.stderr:
        raise SetUp("the cluster does not know that web cannot move")
    silent = [
        name for name, done in (("survey", survey), ("status --cold", cold)) if "web" not in done.stdout + done.stderr
    ]
    return bool(silent), f"the dry run knows that web cannot move live; commands that do not name it: {silent}"


main(play)
