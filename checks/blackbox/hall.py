"""The small halls that are emptied: their figures, and the site folders that state them."""
from typing import NamedTuple

SOURCE, TARGET = "hall-a", "hall-b"
SHARE = 0.7
PAUSE_LIMIT_S = 1.0
WITHIN_S = 1800
HOST_GIB = 8
STREAM_GBPS = 10
GBPS = 1e9 / 8
LINK_GBPS = {"north": 10, "south": 5, "a-core": 6, "core-b": 5, "core-c": 5, "only": 0.5}
HALL_OF = {f"{side}-{n}": f"hall-{side}" for side in "abc" for n in (1, 2, 3)}
# Most scenarios have only these of them.
LINKS = {"north": (SOURCE, TARGET), "south": (SOURCE, TARGET)}
HOSTS = tuple(host for host in HALL_OF if HALL_OF[host] in (SOURCE, TARGET))
RACK_OF = {host: f"rack-{host[0]}{(int(host[2]) + 1) // 2}" for host in HALL_OF}

# A VM that some files list, and that runs nowhere.
GHOST, GHOST_HOST = "ghost", "a-3"

# The share of its bytes that a guest's memory compresses to. A fickle one's is 1 in every other spell.
PACKED, CORE_MB_S = 0.35, 400
INCOMPRESSIBLE = "search-1", "plain-6"
FICKLE, SPELL_S, SPELLS = ("shop-2", "billing-1", "plain-2", "plain-5", "writer"), 1.5, 400
# It would compress, and its row forbids that.
SECRETIVE = "plain-7"


class Vm(NamedTuple):
    host: str
    gib: float
    group: str = ""
    spread: str = ""
    throttle_pct: int = 50
    dirty_mb_s: float = 20
    hot_gib: float = 0.25
    cold_move_reason: str = ""
    needs: str = ""
    spread_by: str = ""
    not_before: int | str = ""
    not_after: int | str = ""


class Disk(NamedTuple):
    """It is local unless it names a store. `cached` is the share of its guest's memory that equals its blocks."""
    gib: float | str = ""
    store: str = ""
    write_mb_s: float = 5
    packed: float = 1
    cached: float = 0


class Store(NamedTuple):
    hall: str
    rack: str
    moves_to: str = ""
    read_mb_s: float = 0

    def setting(self, name):
        optional = "".join(f", {key}: {value}" for key in ("moves_to", "read_mb_s") if (value := getattr(self, key)))
        return f"  - {{name: {name}, hall: {self.hall}, racks: [{self.rack}]{optional}}}\n"


class LabFault(NamedTuple):
    """A row of lab/faults.csv."""
    at_s: float
    action: str
    target: str
    for_s: float = 0
    step: str = ""
    amount: float | str = ""


VMS = {
    **{f"shop-{n}": Vm(f"a-{n}", 0.5, group="shop") for n in (1, 2, 3)},
    **{f"billing-{n}": Vm(f"a-{n}", 1, group="billing", throttle_pct=0) for n in (1, 2)},
    **{f"search-{n}": Vm(f"a-{n}", 0.5, spread="search") for n in (1, 2, 3)},
    **{f"plain-{n}": Vm(f"a-{n % 3 + 1}", 0.25 * (n % 3 + 1), dirty_mb_s=10 * n) for n in range(9)},
    # It writes faster than the links carry, so it moves only under a throttle.
    "writer": Vm("a-3", 1.5, throttle_pct=80, dirty_mb_s=1800, hot_gib=1.5),
    "resident": Vm("b-1", 0.5),
}


def spells(vm):
    """(seconds since the evacuation was acknowledged, the share of bytes left from then on).

    A guest that a scenario adds does not compress, or the group that must be staged could commit at once.
    """
    if vm in FICKLE:
        return [(spell * SPELL_S, 1 if spell % 2 else PACKED) for spell in range(SPELLS)]
    return [(0, 1 if vm in INCOMPRESSIBLE or vm not in VMS else PACKED)]


class Hall(NamedTuple):
    """What differs between scenarios, or between the world and what an operator believes of it.

    `halls` has the one to empty, and then its targets.
    `flows` are rows of lab/traffic.csv, of which the operator's files say nothing.
    `disks` are by VM, and `disk_gib` and `disk_mb_s` by host.
    """
    vms: dict = VMS
    hosts: tuple = HOSTS
    share: float = SHARE
    split_limit_s: float = 600
    unborn: tuple = ()
    halls: tuple = SOURCE, TARGET
    defects: tuple = ()
    labels: dict = {}
    flows: tuple = ()
    compression: bool = True
    links: dict = LINKS
    paths: dict = {}
    disks: dict = {}
    stores: dict = {}
    disk_gib: dict = {}
    disk_mb_s: dict = {}

    def unit(self, vm):
        """The VMs that a command on this one acts on."""
        group = self.vms[vm].group
        return [name for name, other in self.vms.items() if other.group == group] if group else [vm]

    def racks_to_empty(self):
        return {RACK_OF[host] for host in self.hosts if HALL_OF[host] == SOURCE}

    def without(self, *names):
        return self._replace(vms={name: vm for name, vm in self.vms.items() if name not in names},
                             hosts=tuple(host for host in self.hosts if host not in names))

    def changing(self, changes):
        """With other fields for some VMs."""
        return self._replace(vms={name: vm._replace(**changes.get(name, {})) for name, vm in self.vms.items()})

    def windows(self):
        """For each VM that has one, when its group's tightest window opens and closes."""
        return {name: (max(self.vms[mate].not_before or 0 for mate in self.unit(name)),
                       min(self.vms[mate].not_after or WITHIN_S for mate in self.unit(name)))
                for name in self.vms
                if any(self.vms[mate].not_before or self.vms[mate].not_after for mate in self.unit(name))}

    def write(self, folder, faults=()):
        """Writes the site, with these rows in lab/faults.csv."""
        def table(name, header, rows):
            (folder / name).write_text("\n".join([header] + [",".join(map(str, row)) for row in rows]) + "\n")

        (folder / "lab").mkdir(parents=True)
        links = "".join(f"  - {{name: {name}, between: [{', '.join(ends)}], gbps: {LINK_GBPS[name]}}}\n"
                        for name, ends in self.links.items())
        links += "paths:\n" * bool(self.paths) + "".join(f"  - {{name: {name}, links: [{', '.join(way)}]}}\n"
                                                         for name, way in self.paths.items())
        targets = self.halls[1] if len(self.halls) == 2 else f"[{', '.join(self.halls[1:])}]"
        (folder / "site.yaml").write_text(
            f"links:\n{links}migration_share: {self.share}\nrack_uplink_gbps: 100\nstream_gbps: {STREAM_GBPS}\n"
            f"max_downtime_ms: {PAUSE_LIMIT_S * 1000:.0f}\nmax_throttle_pct: 50\nmax_split_s: {self.split_limit_s}\n"
            "vcpus_per_core: 4\n" + "compression: true\n" * self.compression +
            "stores:\n" * bool(self.stores) + "".join(store.setting(name) for name, store in self.stores.items()) +
            f"evacuate: {{from: {self.halls[0]}, to: {targets}, within: {WITHIN_S}s}}\n")
        table("hosts.csv", "host,hall,rack,memory_gib,cores,migration_gbps,labels,disk_gib,disk_mb_s",
              [(host, HALL_OF[host], RACK_OF[host], HOST_GIB, 16, 25, self.labels.get(host, ""),
                self.disk_gib.get(host, ""), self.disk_mb_s.get(host, "")) for host in self.hosts])
        born = {name: vm for name, vm in self.vms.items() if name not in self.unborn}
        table("vms.csv", "vm,vcpus,host,memory_gib,affinity_group,spread_group,max_throttle_pct,dirty_mb_s,hot_gib,"
              "cold_move_reason,needs,spread_by,not_before,not_after,compress,disk_gib,store",
              [(name, 1, *vm, "no" if name == SECRETIVE else "", *self.disks.get(name, Disk())[:2])
               for name, vm in born.items()])
        table("lab/memory.csv", "vm,core_mb_s,on_disk,at_s,packed",
              [(name, CORE_MB_S, self.disks.get(name, Disk()).cached or "", *spell)
               for name in born for spell in spells(name)])
        table("lab/disks.csv", "vm,write_mb_s,hot_gib,packed",
              [(name, disk.write_mb_s, disk.gib / 8, disk.packed) for name, disk in self.disks.items()])
        table("lab/traffic.csv", "from,to,mbps", self.flows)
        table("lab/links.csv", "link,at_s,gbps,tenant_gbps",
              [("north", 0, 10, 2), ("north", 15, 10, 7), ("north", 40, 10, 2), ("south", 0, 5, 2)])
        table("lab/faults.csv", "at_s,action,target,for_s,step,amount", faults)
        table("lab/defects.csv", "defect,target,until_s", self.defects)
