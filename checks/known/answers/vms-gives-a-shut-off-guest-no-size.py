"""`waves vms` lists a shut-off VM of 8 GiB and 4 vCPUs as 0 GiB and 0 vCPUs."""
import json

from lab import CONTROL, GIB, main, vm
from steps import start, waves


def play(lab):
    start(lab, [{**vm("db", "a-1", 8, state="" if CONTROL else "shut-off"), "vcpus": 4}])
    waves(lab, "vms")
    row = json.loads(lab.cli("vms", "--json").stdout)[0]
    return (row["memory_bytes"], row["vcpus"]) != (
        8 * GIB,
        4,
    ), f"a guest of 8 GiB and 4 vCPUs is listed with {row['memory_bytes']:,} bytes and {row['vcpus']} vCPUs"


main(play)
