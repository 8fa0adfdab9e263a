import { Chart } from "./chart.js";
import { html, legend, show, tip, title, widthOf } from "./dom.js";
import { nightS } from "./timelines.js";
import { byName, count, number } from "./words.js";

const MOST_NAMED = 24;
const STATE_WORDS = {
  SAFE: "safe to power off",
  UNKNOWN: "unknown",
  RESERVED: "reserved",
  EMPTY: "emptied",
  OCCUPIED: "occupied",
};
const MARKS = { SAFE: "✓", UNKNOWN: "?", RESERVED: "↩" };

/** A safe rack has a reason only if no listing bears it out. */
const isOnWord = (rack) => rack.state === "SAFE" && rack.reasons.length > 0;

function standing(rack, clock) {
  if (isOnWord(rack)) return `${MARKS.SAFE} safe on your word`;
  if (rack.state === "EMPTY") return `empty ${clock.brief(rack.empty_s)}`;
  if (rack.state === "OCCUPIED")
    return rack.left > 0 ? `${number(rack.left)} of ${number(rack.vms)} left` : "settling";
  return `${MARKS[rack.state]} ${rack.state.toLowerCase()}`;
}

function tile(rack, named, clock, search) {
  const share = Math.max(0.1, rack.left / rack.vms || 0);
  const lines = [`${rack.rack} in ${rack.hall}`, standing(rack, clock), ...rack.reasons];
  return html(
    "button",
    {
      class: `tile ${rack.state} ${rack.silent.length > 0 ? "silent" : ""} ${isOnWord(rack) ? "on-word" : ""}`,
      "data-key": rack.rack,
      style: { "--share": `${100 * share}%` },
      "aria-label": lines.join(": "),
      onclick: () => search(`rack:${rack.rack}`),
      ...tip(() => lines.join("\n")),
    },
    named ? `${rack.rack}\n${standing(rack, clock)}` : MARKS[rack.state],
  );
}

function emptying(report, height, clock) {
  const { racks, heading } = report;
  const timesS = racks
    .flatMap((rack) => rack.empty_s ?? [])
    .map((atS) => Math.max(0, atS))
    .sort((one, other) => one - other);
  const chart = new Chart({
    label: "Empty racks, over time",
    width: widthOf("racks"),
    height,
    endS: 1.02 * nightS(report),
    top: racks.length,
    unit: { name: "empty", size: 1, least: 1 },
    clock,
  });
  const untilS = heading.now_s ?? chart.endS;
  chart.area("empty-area", [
    ...timesS.flatMap((atS, i) => [
      [atS, i],
      [atS, i + 1],
    ]),
    [untilS, timesS.length],
  ]);
  return chart.explain((atS) =>
    atS > untilS
      ? null
      : [
          clock.exact(atS),
          `${count(timesS.filter((emptyS) => emptyS <= atS).length, "rack")} empty`,
        ],
  );
}

function ofHall(report, hall, racks, clock, search) {
  const inState = (state) => racks.filter((rack) => rack.state === state);
  const keys = Object.entries(STATE_WORDS)
    .filter(([state]) => inState(state).length > 0)
    .map(([state, words]) => legend(state, `${number(inState(state).length)} ${words}`));
  const list = (some, tone, words) =>
    some.length > 0 &&
    html(
      "p",
      { class: `rack-list ${tone}`, "data-key": words },
      html("b", {}, words),
      some.map((rack, i) => [i > 0 && ", ", html("span", {}, rack.rack)]),
    );
  const named = racks.length <= MOST_NAMED;
  return [
    title(
      `${count(racks.length, "rack")} in ${hall}`,
      ...keys,
      racks.some((rack) => rack.silent.length > 0) && legend("silent", "has a silent host"),
      racks.some(isOnWord) && legend("on-word", "on your word"),
    ),
    html(
      "div",
      { class: named ? "tiles named" : "tiles" },
      racks.map((rack) => tile(rack, named, clock, search)),
    ),
    report.burn_down.length > 0 && emptying({ ...report, racks }, named ? 150 : 90, clock),
    list(
      inState("SAFE").filter((rack) => !isOnWord(rack)),
      "GOOD",
      `Safe to power off in ${hall}: `,
    ),
    list(
      racks.filter(isOnWord),
      "WARNING",
      `Safe to power off in ${hall} only on your word that a host is off: `,
    ),
    list(inState("UNKNOWN"), "WARNING", `Unknown in ${hall}, so leave on: `),
    list(inState("RESERVED"), "WARNING", `Guests may still come to ${hall}, so leave on: `),
  ];
}

/** Once a live page is out of date, it calls no rack safe. */
export function showRacks(report, clock, stale, search) {
  const unheard = { state: "UNKNOWN", empty_s: null, reasons: ["this page is out of date"] };
  const racks = report.racks
    .map((rack) => (stale && rack.state === "SAFE" ? { ...rack, ...unheard } : rack))
    .sort((one, other) => byName(one.rack, other.rack));
  // Halls may use the same rack names, and the heading of a return names other halls than these.
  const halls = new Set(report.racks.map((rack) => rack.hall));
  const inHall = (hall) => racks.filter((rack) => rack.hall === hall);
  show(
    "racks",
    [...halls].flatMap((hall) => ofHall(report, hall, inHall(hall), clock, search)),
  );
}
