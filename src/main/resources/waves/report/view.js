import { byId } from "./dom.js";
import { showRacks } from "./racks.js";
import { showNotices, showSummary } from "./summary.js";
import { showCopies, showDrains, showLog, showSeeds } from "./tables.js";
import { showBurnDown, showLinks, showWaves } from "./timelines.js";
import { VmTable } from "./vms.js";
import { clockOf, dated } from "./words.js";

const SOURCES = {
  PLAN: "A plan: nothing has moved. Made",
  SIMULATION: "A simulation on a virtual clock. Made",
  LAB: "A lab run: no production VM moved. Made",
  CLUSTER: "The cluster's record, as of",
};

/** The whole page, for a saved report and a live one alike. */
export class View {
  #vms = new VmTable();
  #report = null;
  #stale = false;
  #width = 0;
  #live;

  constructor(live) {
    this.#live = live;
    byId("search").addEventListener("input", (event) => this.#search(event.target.value));
    new ResizeObserver(([{ contentRect }]) => {
      if (contentRect.width !== this.#width) requestAnimationFrame(() => this.#drawCharts());
      this.#width = contentRect.width;
    }).observe(byId("main"));
    addEventListener("keydown", (event) => {
      if (event.key === "/" && event.target.tagName !== "INPUT") {
        event.preventDefault();
        byId("search").focus();
      }
    });
  }

  /** Whether anyone can see the table of VMs, or is about to. */
  get showsVms() {
    return (
      document.activeElement === byId("search") ||
      byId("vms").getBoundingClientRect().top < innerHeight
    );
  }

  show(report, withVms) {
    const { heading } = report;
    const clock = clockOf(heading);
    this.#report = report;
    byId("main").hidden = byId("search").hidden = false;
    byId("route").textContent = heading.from_hall && `${heading.from_hall} → ${heading.to_hall}`;
    showNotices(report);
    showSeeds(report);
    showCopies(report);
    showLog(report, clock);
    this.warn(null);
    if (withVms) this.#vms.load(report, clock);
  }

  /** Says why the page is out of date, or with null that it is not. */
  warn(trouble) {
    this.#stale = trouble != null;
    byId("stale").hidden = !this.#stale;
    byId("stale").textContent = trouble;
    document.body.classList.toggle("stale", this.#stale);
    document.title = `${this.#stale ? "Out of date" : (this.#report?.heading.verdict ?? "Sign in")} · waves`;
    this.#showSource();
    this.#showVerdicts();
    this.#drawCharts();
  }

  /** Once a live page is out of date, it calls nothing done and no host empty. */
  #showVerdicts() {
    if (!this.#report) return;
    const { heading, drains } = this.#report;
    const unheard = { state: "unknown", tone: "WARNING", note: "This page is out of date." };
    const report = this.#stale
      ? {
          ...this.#report,
          heading: { ...heading, verdict: "Out of date", detail: null, tone: "WARNING" },
          drains: drains.map((drain) => ({ ...drain, ...unheard })),
        }
      : this.#report;
    showSummary(report, clockOf(heading));
    showDrains(report, clockOf(heading));
  }

  #showSource() {
    if (!this.#report) return;
    const { source, made_epoch_ms: madeMs, leader } = this.#report.heading;
    byId("source").textContent = this.#live
      ? `${this.#stale ? "Last heard" : "Live"} at ${dated(madeMs)}, led by ${leader}`
      : `${SOURCES[source]} ${dated(madeMs)}`;
  }

  #drawCharts() {
    const report = this.#report;
    if (!report) return;
    const clock = clockOf(report.heading);
    const loaded = report.links.some((link) => link.steps.length > 0);
    // Sections share rows, so all must be shown or hidden before any is measured.
    byId("burn-down").hidden = report.burn_down.length === 0;
    byId("trunk").hidden = !loaded;
    byId("links").hidden = !loaded || report.links.length === 1;
    byId("racks").hidden = report.racks.length === 0;
    byId("waves").hidden = report.waves.length === 0;
    if (report.burn_down.length > 0) showBurnDown(report, clock);
    if (loaded) showLinks(report, clock);
    if (report.waves.length > 0) showWaves(report, clock);
    showRacks(report, clock, this.#stale, (query) => this.#search(query));
  }

  #search(query) {
    byId("search").value = query;
    byId("tip").hidden = true;
    document.body.classList.toggle("searching", query !== "");
    this.#vms.search(query);
    scrollTo(0, 0);
  }
}
