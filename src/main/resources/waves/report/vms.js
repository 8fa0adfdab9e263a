import { chip, html, show, table, title } from "./dom.js";
import { byName, count, dated, memory, number, prose } from "./words.js";

const FIRST_PAGE = 20;
const NEXT_PAGE = 200;
/** In the order of the table: what needs a person comes first. */
const TONES = {
  "in-doubt": "ALARM",
  stopped: "ALARM",
  unknown: "WARNING",
  blocked: "WARNING",
  gone: "WARNING",
  excluded: "WARNING",
  cancelled: "WARNING",
  returned: "WARNING",
  unheard: "WARNING",
  moving: "PLAIN",
  waiting: "PLAIN",
  planned: "PLAIN",
  staying: "PLAIN",
  moved: "GOOD",
};
const URGENCY = Object.keys(TONES);

/** A VM that has moved has a reason only if it is not known to run. */
const standingOf = (vm) => (vm.state === "moved" && vm.reason ? "unheard" : vm.state);

/** A VM's row with the state of its seed, and with the seed's reason if that is blocked. */
function withSeed(vm, seed) {
  if (seed === undefined || seed.state === "moved") return vm;
  const stuck = seed.state === "blocked" && vm.state !== "blocked";
  return { ...vm, disks: seed.state, reason: stuck ? seed.note : vm.reason };
}

function vmColumns(clock) {
  const column = (head, key, kind, words = (value) => value) => ({
    head,
    key,
    kind,
    cell: (vm) => vm[key] != null && words(vm[key]),
  });
  return [
    column("VM", "vm"),
    { head: "State", key: "state", cell: (vm) => chip(TONES[standingOf(vm)] ?? "PLAIN", vm.state) },
    column("App", "app"),
    column("Group", "group"),
    column("Memory", "memory_bytes", "number", memory),
    column("From", "from"),
    column("Via", "via"),
    column("To", "to"),
    column("Now on", "now_on"),
    column("Start", "start_s", "number", clock.exact),
    column("Switchover", "switch_s", "number", clock.exact),
    column("Attempts", "attempts", "number"),
    column("Pause", "pause_s", "number", (pauseS) => `${number(1000 * pauseS)} ms`),
    column(
      "Throttle",
      "throttle_s",
      "number",
      (throttleS) => throttleS > 0 && `${number(throttleS, 1)} s`,
    ),
    column("Disks", "disks"),
    column("Not measured", "unmeasured"),
    column("Why", "reason", "prose", prose),
  ];
}

/** Splits a query into words and the rack that it names. A rack's name may have spaces in it. */
function parsed(query, racks) {
  const [, before, rest] = /^(.*?)(?:(?:^|\s)rack:(.*))?$/is.exec(query);
  const words = (text) => text.toLowerCase().split(/\s+/);
  if (rest === undefined) return { words: words(before) };
  const named = (fold) =>
    racks
      .filter((name) => `${fold(rest.trim())} `.startsWith(`${fold(name)} `))
      .sort((one, other) => other.length - one.length)[0];
  const [exact, folded] = [named((text) => text), named((text) => text.toLowerCase())];
  const rack = (exact?.length === folded?.length ? exact : folded) ?? null;
  return { rack, words: words(`${before} ${rest.trim().slice(rack?.length)}`) };
}

/** Every VM, of which only a page is ever in the document. */
export class VmTable {
  #entries = [];
  #racks = [];
  #columns = [];
  #asOf = null;
  #query = "";
  #shown = FIRST_PAGE;
  #sort = null;

  load(report, clock) {
    this.#asOf =
      report.heading.source === "CLUSTER" && `as of ${dated(report.heading.made_epoch_ms)}`;
    const racks = new Map(
      report.racks.flatMap((rack) => rack.hosts.map((host) => [host, rack.rack])),
    );
    this.#racks = report.racks.map((rack) => rack.rack);
    const seeds = new Map(report.seeds.map((seed) => [seed.vm, seed]));
    this.#entries = report.vms.map((row) => {
      const vm = withSeed(row, seeds.get(row.vm));
      const rack = racks.get(vm.back_on ?? vm.from);
      const text = [vm.vm, vm.state, vm.disks, vm.app, vm.group, vm.from, vm.to, vm.now_on, rack]
        .join("\n")
        .toLowerCase();
      return { vm, rack, text, urgency: URGENCY.indexOf(standingOf(vm)) + 1 || URGENCY.length + 1 };
    });
    this.#columns = vmColumns(clock).filter(({ key }) =>
      this.#entries.some(({ vm }) => vm[key] != null && vm[key] !== ""),
    );
    this.#order();
  }

  search(query) {
    this.#query = query.trim();
    this.#shown = FIRST_PAGE;
    this.#draw();
  }

  #matches() {
    const { rack, words } = parsed(this.#query, this.#racks);
    return this.#entries.filter(
      (entry) =>
        (rack === undefined || entry.rack === rack) &&
        words.every((word) => entry.text.includes(word)),
    );
  }

  #order() {
    const byUrgency = (one, other) =>
      one.urgency - other.urgency ||
      (one.vm.start_s ?? Infinity) - (other.vm.start_s ?? Infinity) ||
      0;
    const byColumn = ({ vm: one }, { vm: other }) => {
      const [a, b] = [one[this.#sort.key], other[this.#sort.key]];
      if (a == null || b == null) return (a == null) - (b == null);
      return this.#sort.sign * (typeof a === "number" ? a - b : byName(a, b));
    };
    this.#entries.sort(this.#sort ? byColumn : byUrgency);
    this.#draw();
  }

  #header({ head, key, kind }) {
    const sign = this.#sort?.key === key ? this.#sort.sign : 0;
    const onclick = () => {
      this.#sort = { key, sign: -sign || (kind === "number" ? -1 : 1) };
      this.#order();
    };
    const sorted = sign === 0 ? null : sign > 0 ? "ascending" : "descending";
    return html("th", { class: kind, "aria-sort": sorted }, html("button", { onclick }, head));
  }

  #draw() {
    const found = this.#matches();
    const rows = found.slice(0, this.#shown).map((entry) => entry.vm);
    const onclick = () => {
      this.#shown += NEXT_PAGE;
      this.#draw();
    };
    const all = count(this.#entries.length, "VM");
    show(
      "vms",
      this.#entries.length > 0 && [
        title(this.#query ? `${number(found.length)} of ${all} match` : all, this.#asOf),
        rows.length > 0 &&
          table(
            this.#columns,
            rows,
            (vm) => vm.vm,
            (column) => this.#header(column),
          ),
        found.length > rows.length &&
          html(
            "button",
            { class: "more", onclick },
            `Show more of the other ${number(found.length - rows.length)}`,
          ),
      ],
    );
  }
}
