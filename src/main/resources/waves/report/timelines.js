import { Chart } from "./chart.js";
import { html, legend, show, title, widthOf } from "./dom.js";
import { GBPS, GIB, count, gbps, memory, number } from "./words.js";

const HEIGHT = 220;
const LAYERS = ["migration", "chatter", "tenants"];
const LINK_LEAST_WIDTH = 260;
const LINK_GAP = 24;
/** A deadline this many nights away would squeeze the night out of sight. */
const FAR_DEADLINE = 4;

const mostOf = (items, value) => items.reduce((most, item) => Math.max(most, value(item)), 0);

/** The time that the night has taken, or is forecast to. */
export function nightS({ heading, burn_down: points, links }) {
  const recordedS = Math.max(points.at(-1)?.at_s ?? 0, links[0]?.steps.at(-1)?.until_s ?? 0);
  return Math.max(1, recordedS, heading.now_s ?? 0, heading.finish_s ?? 0);
}

export function showBurnDown(report, clock) {
  const { heading, burn_down: points } = report;
  const { deadline_s: deadlineS, finish_s: finishS, now_s: nowS } = heading;
  const near = deadlineS != null && deadlineS > 0 && deadlineS < FAR_DEADLINE * nightS(report);
  const top = mostOf(points, (point) => point.bytes);
  const chart = new Chart({
    label: "Memory left to move, over time",
    width: widthOf("burn-down"),
    height: HEIGHT,
    endS: 1.02 * Math.max(nightS(report), near ? deadlineS : 0),
    top,
    unit: top > 2048 * GIB ? { name: "TiB", size: 1024 * GIB } : { name: "GiB", size: GIB },
    clock,
  });
  const line = points.map((point) => [point.at_s, point.bytes]);
  const last = points.at(-1);
  if (nowS == null && last.bytes > 0) line.push([chart.endS, last.bytes]);
  chart.area("left-area", line);
  chart.path("left-line", line);
  if (nowS != null && finishS != null) {
    chart.path("forecast", [
      [last.at_s, last.bytes],
      [finishS, heading.blocked_bytes],
    ]);
    chart.add("circle", {
      class: "migration",
      cx: chart.x(last.at_s),
      cy: chart.y(last.bytes),
      r: 4,
    });
  }
  if (near) {
    chart.rule(deadlineS, `deadline ${clock.brief(deadlineS)}`);
  } else if (deadlineS > 0) {
    chart.note(chart.endS, `deadline ${clock.brief(deadlineS)} →`);
  }
  const faults = report.log.filter(
    (entry) => entry.fault && entry.at_s >= 0 && entry.at_s <= chart.endS,
  );
  faults.forEach((fault) =>
    chart.add("path", { class: "fault", d: `M${chart.x(fault.at_s)},${chart.y(0) - 8}l4,8h-8z` }),
  );
  const explain = (atS) => {
    const point = points.findLast((one) => one.at_s <= atS);
    const beside = faults.filter((fault) => Math.abs(chart.x(fault.at_s) - chart.x(atS)) < 5);
    if (!point || atS > (nowS ?? Infinity)) return null;
    return [
      clock.exact(atS),
      `${count(point.vms, "VM")} left, ${memory(point.bytes)}`,
      ...beside.map((fault) => fault.what),
    ];
  };
  show(
    "burn-down",
    title(
      "Memory left to move",
      nowS != null && `${memory(last.bytes)} now`,
      faults.length > 0 && legend("fault", "fault"),
    ),
    chart.explain(explain),
  );
}

function linkChart(link, width, height, endS, clock) {
  const { steps } = link;
  const load = (step, layers = LAYERS) => layers.reduce((sum, layer) => sum + step[layer], 0);
  const outline = (value) =>
    steps.flatMap((step, i) => [
      [steps[i - 1]?.until_s ?? 0, value(step)],
      [step.until_s, value(step)],
    ]);
  const chart = new Chart({
    label: `The load of ${link.link}, over time`,
    width,
    height,
    endS,
    clock,
    top: Math.max(
      link.capacity_bytes_per_s,
      mostOf(steps, (step) => Math.max(step.budget, load(step))),
    ),
    unit: { name: "Gbps", size: GBPS },
  });
  for (let depth = LAYERS.length; depth > 0; depth--) {
    chart.area(
      LAYERS[depth - 1],
      outline((step) => load(step, LAYERS.slice(0, depth))),
    );
  }
  chart.path(
    "budget",
    outline((step) => step.budget),
  );
  return chart.explain((atS) => {
    const step = steps.find((one) => one.until_s >= atS);
    if (step && load(step) === 0) return [clock.exact(atS), "no load recorded"];
    return (
      step && [
        clock.exact(atS),
        ...[...LAYERS, "budget"].map((part) => `${part} ${gbps(step[part])}`),
      ]
    );
  });
}

/** All links as one. A link that joined the inventory later has fewer steps. */
function trunkOf(links) {
  const longest = links.reduce((one, other) =>
    other.steps.length > one.steps.length ? other : one,
  );
  const steps = longest.steps.map(({ until_s }) => {
    const parts = links.map((link) => link.steps.find((step) => step.until_s >= until_s));
    const sum = (part) => [part, parts.reduce((total, step) => total + (step?.[part] ?? 0), 0)];
    return { until_s, ...Object.fromEntries([...LAYERS, "budget"].map(sum)) };
  });
  const capacity = links.reduce((sum, link) => sum + link.capacity_bytes_per_s, 0);
  return { link: "all links", capacity_bytes_per_s: capacity, steps };
}

export function showLinks(report, clock) {
  const { links, heading } = report;
  const endS = Math.max(
    1,
    heading.now_s ?? 0,
    mostOf(links, (link) => link.steps.at(-1)?.until_s ?? 0),
  );
  show(
    "trunk",
    title(
      links.length > 1 ? "All links" : links[0].link,
      ...[...LAYERS, "budget"].map((part) => legend(part, part)),
      heading.source === "CLUSTER" && "late reports can shift bytes to a later step",
    ),
    linkChart(trunkOf(links), widthOf("trunk"), HEIGHT, endS, clock),
  );
  if (links.length === 1) return;
  const across = Math.max(
    1,
    Math.min(
      links.length,
      Math.floor((widthOf("links") + LINK_GAP) / (LINK_LEAST_WIDTH + LINK_GAP)),
    ),
  );
  const width = Math.floor((widthOf("links") + LINK_GAP) / across - LINK_GAP);
  const one = (link) => {
    const last = heading.now_s != null && link.steps.at(-1);
    const note = last
      ? `${number(last.migration / GBPS, 1)} of a budget of ${gbps(last.budget)}`
      : gbps(link.capacity_bytes_per_s);
    return html(
      "div",
      {},
      html("h3", {}, link.link, html("span", {}, note)),
      linkChart(link, width, 112, endS, clock),
    );
  };
  show("links", html("div", { class: "multiples" }, links.map(one)));
}

export function showWaves(report, clock) {
  const { waves, heading } = report;
  const chart = new Chart({
    label: "The VMs of each wave, over time",
    width: widthOf("waves"),
    height: HEIGHT,
    endS: Math.max(
      nightS(report),
      mostOf(waves, (wave) => wave.end_s),
    ),
    top: mostOf(waves, (wave) => wave.vms),
    unit: { name: "VMs", size: 1, least: 1 },
    clock,
  });
  const untilS = (i) => waves[i + 1]?.start_s ?? Math.max(waves[i].end_s, heading.now_s ?? 0);
  waves.forEach((wave, i) => {
    const x = chart.x(wave.start_s);
    const width = Math.max(2, chart.x(untilS(i)) - x - 2);
    const bar = (kind, vms) =>
      chart.add("rect", {
        class: kind,
        x,
        width,
        y: chart.y(vms),
        height: chart.y(0) - chart.y(vms),
        rx: 2,
      });
    bar("unfinished", wave.vms);
    bar("migration", wave.moved);
  });
  const explain = (atS) => {
    const wave = waves.findLast((one) => one.start_s <= atS);
    return (
      wave && [
        `Wave ${wave.number}`,
        `${count(wave.vms, "VM")}, ${memory(wave.memory_bytes)}${wave.moved < wave.vms ? `; ${number(wave.moved)} moved` : ""}`,
        `${clock.exact(wave.start_s)} to ${clock.exact(wave.end_s)}`,
        `about ${count(Math.round(wave.concurrency), "move")} at once`,
      ]
    );
  };
  const note =
    heading.source === "PLAN" ? "planned" : heading.now_s == null ? "as they ran" : "so far";
  show(
    "waves",
    title("Waves", `${waves.length} ${note}; VMs by when they start`),
    chart.explain(explain),
  );
}
