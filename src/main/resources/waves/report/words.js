import { code } from "./dom.js";

export const GIB = 2 ** 30;
export const GBPS = 1e9 / 8;

const NUMBERS = [0, 1, 2].map(
  (places) => new Intl.NumberFormat("en", { maximumFractionDigits: places }),
);
const TO_MINUTES = { hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
const MINUTE = new Intl.DateTimeFormat("en-GB", TO_MINUTES);
const SECOND = new Intl.DateTimeFormat("en-GB", { ...TO_MINUTES, second: "2-digit" });
const WEEKDAY = new Intl.DateTimeFormat("en-GB", { weekday: "short" });
const TO_DAYS = { weekday: "short", day: "numeric", month: "short" };
const DAY = new Intl.DateTimeFormat("en-GB", TO_DAYS);
const DAY_AND_YEAR = new Intl.DateTimeFormat("en-GB", { ...TO_DAYS, year: "numeric" });
const DATE = new Intl.DateTimeFormat("en-GB", {
  ...TO_MINUTES,
  second: "2-digit",
  day: "numeric",
  month: "short",
  year: "numeric",
  timeZoneName: "short",
});
const COMMAND =
  /`?(\bwaves (?:backup|budget|cordon|definition|drain|exclude|limits|move|resolve|resume|schedule|staging|survey)(?: (?!for |measures )(?:'[^']*'|\\'|[^\s;,)'`])+)*)`?/;

export const byName = new Intl.Collator("en", { numeric: true }).compare;
export const number = (value, places = 0) => NUMBERS[places].format(value);
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
export const gbps = (bytesPerS) => `${number(bytesPerS / GBPS, 1)} Gbps`;
export const dated = (epochMs) => DATE.format(epochMs);

export function memory(bytes) {
  const gib = bytes / GIB;
  return gib < 1024 ? `${number(gib, gib < 1 ? 2 : 1)} GiB` : `${number(gib / 1024, 1)} TiB`;
}

export function duration(seconds, exact = false) {
  const whole = Math.round(Math.abs(seconds));
  const sign = seconds < 0 && whole > 0 ? "−" : "";
  const two = (value) => String(Math.floor(value)).padStart(2, "0");
  if (whole < 60) return `${sign}${whole}s`;
  if (whole < 3600) return `${sign}${Math.floor(whole / 60)}m${two(whole % 60)}s`;
  const minutes = exact ? Math.floor(whole / 60) : Math.round(whole / 60);
  return `${sign}${Math.floor(minutes / 60)}h${two(minutes % 60)}m${exact ? `${two(whole % 60)}s` : ""}`;
}

/** A real night is told by the reader's wall clock, and any other by the time since its start. */
export function clockOf(heading) {
  const endS = Math.max(1, heading.now_s ?? 0, heading.finish_s ?? 0);
  if (heading.source !== "CLUSTER") {
    return {
      offsetS: 0,
      brief: (atS) => duration(atS),
      exact: (atS) => duration(atS, true),
      tick: (atS) => duration(atS).replace(/00[ms]$/, ""),
    };
  }
  const at = (atS) => heading.zero_epoch_ms + Math.round(atS * 1000);
  const day = (atS) => {
    const hours = Math.abs(at(atS) - heading.made_epoch_ms) / 3600e3;
    return hours > 12 ? `${(hours > 180 * 24 ? DAY_AND_YEAR : DAY).format(at(atS))} ` : "";
  };
  return {
    offsetS:
      heading.zero_epoch_ms / 1000 - new Date(heading.zero_epoch_ms).getTimezoneOffset() * 60,
    brief: (atS) => day(atS) + (endS < 1800 ? SECOND : MINUTE).format(at(atS)),
    exact: (atS) => day(atS) + SECOND.format(at(atS)),
    tick: (atS, stepS) => (stepS >= 86400 ? WEEKDAY : stepS < 60 ? SECOND : MINUTE).format(at(atS)),
  };
}

/** A sentence, with the commands that it names set apart. */
export const prose = (text) => text.split(COMMAND).map((part, i) => (i % 2 ? code(part) : part));
