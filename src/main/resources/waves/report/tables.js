import { chip, html, show, table, title } from "./dom.js";
import { gbps, memory, number, prose } from "./words.js";

const COPY_COLUMNS = [
  { head: "VM", cell: (copy) => copy.vm },
  { head: "To", cell: (copy) => copy.destination },
  { head: "Round", kind: "number", cell: (copy) => copy.round },
  { head: "Left", kind: "number", cell: (copy) => memory(copy.remaining_bytes) },
  { head: "Rate", kind: "number", cell: (copy) => gbps(copy.bytes_per_s) },
  {
    head: "Throttle",
    kind: "number",
    cell: (copy) => copy.throttle > 0 && `${number(100 * copy.throttle)}%`,
  },
];

export function showCopies({ copies, heading }) {
  show(
    "copies",
    (heading.now_s != null || copies.length > 0) && [
      title("Copying now", "the fastest first"),
      copies.length > 0
        ? table(COPY_COLUMNS, copies, (copy) => copy.vm)
        : html("p", {}, "Nothing."),
    ],
  );
}

export function showDrains({ drains }, clock) {
  const time = (atS) => atS != null && clock.exact(atS);
  const columns = [
    { head: "Drain", cell: (drain) => drain.name },
    { head: "State", cell: (drain) => chip(drain.tone, drain.state) },
    { head: "Moved", kind: "number", cell: (drain) => number(drain.moved) },
    { head: "Left", kind: "number", cell: (drain) => number(drain.left) },
    { head: "End", cell: (drain) => time(drain.finish_s) },
    { head: "Deadline", cell: (drain) => time(drain.deadline_s) },
    { head: "Hosts", kind: "prose", cell: (drain) => prose(drain.note) },
  ];
  show(
    "drains",
    drains.length > 0 && [title("Drains"), table(columns, drains, (drain) => drain.name)],
  );
}

const MOST_SEEDS = 200;
const SEED_COLUMNS = [
  { head: "VM", cell: (seed) => seed.vm },
  { head: "State", cell: (seed) => chip(seed.tone, seed.state) },
  { head: "To", cell: (seed) => seed.to },
  { head: "Data", kind: "number", cell: (seed) => memory(seed.bytes) },
  { head: "Left", kind: "number", cell: (seed) => memory(seed.left_bytes) },
  { head: "Rate", kind: "number", cell: (seed) => seed.bytes_per_s > 0 && gbps(seed.bytes_per_s) },
  { head: "Note", cell: (seed) => prose(seed.note) },
];

export function showSeeds({ seeds }) {
  show(
    "seeds",
    seeds.length > 0 && [
      title("Disks", `the first ${MOST_SEEDS} at most; waves disks lists all`),
      table(SEED_COLUMNS, seeds.slice(0, MOST_SEEDS), (seed) => seed.vm),
    ],
  );
}

export function showLog({ log, heading }, clock) {
  const columns = [
    { head: "When", cell: (entry) => clock.exact(entry.at_s) },
    { head: "Who", cell: (entry) => entry.who },
    { head: "What", kind: "prose", cell: (entry) => entry.what },
  ];
  const name = heading.source === "CLUSTER" ? "Commands" : "Commands and faults";
  show(
    "log",
    log.length > 0 && [
      title(name, "the latest first"),
      table(columns, log.toReversed(), (entry) => entry.at_s + entry.what),
    ],
  );
}
