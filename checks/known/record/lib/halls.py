"""Sites of several halls, and short words for drains. A host's hall is `hall-` and the first letter of its name."""
import shutil

from lab import SetUp, table

AB = {"north": ("hall-a", "hall-b", 10)}
ABC = {"ab": ("hall-a", "hall-b", 10), "ac": ("hall-a", "hall-c", 10), "bc": ("hall-b", "hall-c", 10)}
NIGHT = "{from: hall-a, to: hall-b, within: 1h}"


def host(name, rack=None, gib=64, **more):
    return {"host": name, "hall": "hall-" + name[0], "rack": rack or "rack-" + name, "memory_gib": gib, "cores": 32,
            "migration_gbps": 25, **more}


def site(lab, name, hosts, vms, links=AB, paths=None, evacuate=NIGHT, **settings):
    folder = lab.work / name
    shutil.rmtree(folder, ignore_errors=True)
    (folder / "lab").mkdir(parents=True)
    settings = {"migration_share": 0.7, "rack_uplink_gbps": 100, "stream_gbps": 10, "max_downtime_ms": 2000,
                "max_throttle_pct": 99, "max_split_s": 600, "vcpus_per_core": 4, **settings}
    text = "".join(f"{key}: {value}\n" for key, value in settings.items())
    if evacuate:
        text += f"evacuate: {evacuate}\n"
    if links:
        text += "links:\n" + "".join(f"  - {{name: {link}, between: [{one}, {other}], gbps: {gbps}}}\n"
                                     for link, (one, other, gbps) in links.items())
    if paths:
        text += "paths:\n" + "".join(f"  - {{name: {path}, links: [{', '.join(over)}]}}\n"
                                     for path, over in paths.items())
    (folder / "site.yaml").write_text(text)
    table(folder / "hosts.csv", [host(each) if isinstance(each, str) else each for each in hosts])
    table(folder / "vms.csv", vms, ("vm", "host", "memory_gib", "vcpus"))
    return folder


def survey(lab, folder, ok=(0, 1, 3)):
    done = lab.cli("survey", folder, "--for", "1s", ok=ok)
    why = done.stderr.strip()[:400] if done.returncode == 2 else ""
    lab.say(f"waves survey {folder.name} -> {done.returncode} {why}")
    return done


def begin(lab, folder, *options):
    lab.up(folder, *options)
    survey(lab, folder)


def told(lab, *names):
    for name in names:
        row = lab.vm(name)
        lab.say(f"{name}: {row['state']} on {row['host']}: {row.get('reason')}")


def ask(lab, **body):
    answer = lab.command(**body)
    lab.say(f"{body} -> {answer.get('accepted')}, {answer.get('vms')} VMs: {answer.get('message')}")
    if not answer.get("accepted"):
        raise SetUp(f"refused: {answer}")
    return answer
