import { chip, code, html, show, title } from "./dom.js";
import { duration, number, prose } from "./words.js";

const stat = (label, value, tone = "") =>
  html("div", { class: `stat ${tone}` }, html("span", {}, label), html("b", {}, value));

function times(heading, clock) {
  const { finish_s: finishS, deadline_s: deadlineS, now_s: nowS } = heading;
  const forecast = heading.source === "PLAN" || nowS != null;
  const partly = heading.blocked_vms > 0;
  const label = partly
    ? forecast
      ? "The rest end"
      : "The rest ended"
    : forecast
      ? "Expected end"
      : "Ended";
  const spareS = deadlineS - finishS;
  return [
    heading.start_s != null && stat("Starts", clock.brief(heading.start_s)),
    finishS != null ? stat(label, clock.brief(finishS)) : forecast && stat(label, "unknown"),
    finishS == null &&
      heading.earliest_finish_s != null &&
      stat("If silent agents answer now", clock.brief(heading.earliest_finish_s)),
    deadlineS != null && stat("Deadline", clock.brief(deadlineS)),
    finishS != null &&
      deadlineS != null &&
      !(partly && spareS >= 0) &&
      stat(
        spareS < 0 ? "Late by" : "To spare",
        duration(Math.abs(spareS)),
        spareS < 0 ? "ALARM" : "",
      ),
  ];
}

/** What the bar counts: VMs that move, or the seeds while no VM is due to move yet. */
function progress(heading, seeds) {
  const inState = (state) => seeds.filter((seed) => seed.state === state).length;
  const begun = inState("copying") + inState("seeded") + inState("blocked") > 0;
  if (heading.due_vms === 0 && begun) {
    const due = seeds.length - inState("moved");
    return { label: "VMs seeded", due, done: inState("seeded"), blocked: inState("blocked") };
  }
  return {
    label: heading.source === "PLAN" ? "VMs that can move" : "VMs moved",
    due: heading.due_vms,
    done: heading.moved_vms,
    blocked: heading.blocked_vms,
  };
}

export function showSummary({ heading, figures, promises, seeds }, clock) {
  const { label, due, done, blocked } = progress(heading, seeds);
  const bar = (kind, vms) =>
    vms > 0 && html("div", { class: kind, style: { width: `${(100 * vms) / due}%` } });
  show(
    "summary",
    html(
      "div",
      { class: "glance" },
      html("h1", { class: heading.tone }, heading.verdict),
      stat(label, `${number(done)} of ${number(due)}`),
      blocked > 0 && stat("Blocked", number(blocked), "ALARM"),
      times(heading, clock),
    ),
    heading.detail && html("p", { class: "detail" }, heading.detail),
    html("div", { class: "meter" }, bar("migration", done), bar("blocked", blocked)),
    html(
      "div",
      { class: "figures" },
      figures.map((figure) => stat(figure.label, figure.value)),
    ),
    promises.length > 0 &&
      html(
        "div",
        { class: "promises" },
        promises.map((one) => chip(one.tone, `${one.name}: ${one.verdict}`)),
      ),
  );
}

export function showNotices({ notices }) {
  const line = (notice) =>
    html(
      "div",
      { class: "notice", "data-key": notice.label + (notice.fix ?? notice.text) },
      chip(notice.tone, notice.label),
      html(
        "p",
        {},
        notice.subject && html("b", {}, notice.subject),
        prose(
          notice.text.startsWith(`${notice.subject} `)
            ? notice.text.slice(notice.subject.length + 1)
            : notice.text,
        ),
        notice.fix && [" ", code(notice.fix)],
      ),
    );
  const urgent = notices.filter((notice) => notice.tone !== "PLAIN").length;
  show(
    "notices",
    notices.length > 0 && [
      urgent > 0 ? title("Needs attention", number(urgent)) : title("Notes"),
      html("div", { class: "scroll" }, notices.map(line)),
    ],
  );
}
