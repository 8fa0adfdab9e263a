import { svg, tip } from "./dom.js";
import { number } from "./words.js";

const MARGIN = { left: 40, right: 12, top: 18, bottom: 20 };
const TIME_STEPS_S = [
  1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400,
];
const TICK_GAP_PX = 72;

function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= least);
}

/** Quantities over time. Callers add shapes with `add`, placed by `x` and `y`. */
export class Chart {
  constructor({ label, width, height, endS, top, unit, clock }) {
    Object.assign(this, { width, height, endS, clock });
    this.top = top || unit.size;
    this.root = svg("svg", {
      class: "chart",
      width,
      height,
      viewBox: `0 0 ${width} ${height}`,
      role: "img",
      "aria-label": label,
    });
    this.#valueAxis(unit);
    this.#timeAxis();
  }

  x(atS) {
    return MARGIN.left + (atS / this.endS) * (this.width - MARGIN.left - MARGIN.right);
  }

  y(value) {
    const share = Math.min(1, value / this.top);
    return this.height - MARGIN.bottom - share * (this.height - MARGIN.top - MARGIN.bottom);
  }

  add(tag, attributes, text) {
    return this.root.appendChild(svg(tag, attributes, text));
  }

  /** Joins points of [time, value]. */
  path(kind, points) {
    const places = points.map(
      ([atS, value]) => `${this.x(atS).toFixed(1)},${this.y(value).toFixed(1)}`,
    );
    if (places.length > 0) this.add("path", { class: kind, d: `M${places.join("L")}` });
  }

  area(kind, points) {
    if (points.length > 0) this.path(kind, [[points[0][0], 0], ...points, [points.at(-1)[0], 0]]);
  }

  /** Marks a time with a line and its name. */
  rule(atS, text) {
    const x = this.x(atS);
    this.add("line", { class: "rule", x1: x, x2: x, y1: MARGIN.top - 4, y2: this.y(0) });
    this.note(atS, text);
  }

  note(atS, text) {
    const x = this.x(atS);
    this.add("text", { class: "rule", x, y: 10, "text-anchor": x < 160 ? "start" : "end" }, text);
  }

  /** Follows the pointer with the lines that `words` gives for its time. */
  explain(words) {
    this.add("line", { class: "cursor", y1: MARGIN.top, y2: this.y(0), visibility: "hidden" });
    // A refresh copies these handlers to the elements that are already shown, so they name none.
    const { onpointermove, onpointerleave } = tip((pointer, pane) => {
      const x = pointer.clientX - pane.getBoundingClientRect().left;
      const atS = ((x - this.x(0)) / (this.x(this.endS) - this.x(0))) * this.endS;
      const lines = atS < 0 ? null : words(atS);
      pane.previousSibling.setAttribute("transform", `translate(${x})`);
      pane.previousSibling.setAttribute("visibility", lines ? "visible" : "hidden");
      return lines?.join("\n") ?? "";
    });
    this.add("rect", {
      width: this.width,
      height: this.height,
      fill: "transparent",
      onpointermove,
      onpointerleave() {
        onpointerleave();
        this.previousSibling.setAttribute("visibility", "hidden");
      },
    });
    return this.root;
  }

  #valueAxis(unit) {
    const step = Math.max(unit.least ?? 0, roundStep(this.top / unit.size / (this.height / 40)));
    for (let value = 0; value * unit.size <= this.top; value += step) {
      const y = this.y(value * unit.size);
      this.add("line", { class: "grid", x1: this.x(0), x2: this.x(this.endS), y1: y, y2: y });
      this.add("text", { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" }, number(value, 2));
    }
    this.add("text", { x: MARGIN.left - 6, y: 9, "text-anchor": "end" }, unit.name);
  }

  #timeAxis() {
    const leastS = (this.endS * TICK_GAP_PX) / Math.max(TICK_GAP_PX, this.width - MARGIN.left);
    const stepS = TIME_STEPS_S.find((step) => step >= leastS) ?? 86400 * roundStep(leastS / 86400);
    for (let atS = (stepS - (this.clock.offsetS % stepS)) % stepS; atS <= this.endS; atS += stepS) {
      this.add(
        "text",
        { x: this.x(atS), y: this.height - 4, "text-anchor": "middle" },
        this.clock.tick(atS, stepS),
      );
    }
  }
}
