import { byId } from "./dom.js";
import { duration } from "./words.js";

const EVERY_MS = 2000;
const RETRY_MS = 500;
const HEDGE_MS = 1500;
const TIMEOUT_MS = 20000;
const STALE_MS = 6000;
/** The most of its time that the page spends on reading every VM, however large the hall. */
const BUSY_SHARE = { inSight: 0.1, outOfSight: 0.01 };

const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

const lastRead = { wallMs: Date.now(), runMs: performance.now(), steadyMs: 0 };

/** A time that never lags. The wall clock can be set back, and the other stops while the machine sleeps. */
function steadyMs() {
  const [wallMs, runMs] = [Date.now(), performance.now()];
  const passedMs = Math.max(wallMs - lastRead.wallMs, runMs - lastRead.runMs);
  return Object.assign(lastRead, { wallMs, runMs, steadyMs: lastRead.steadyMs + passedMs })
    .steadyMs;
}

/** The token in a paste, which a terminal may have wrapped and which may have other text around it. */
function tokenIn(pasted) {
  const joined = pasted.replace(/\s/g, "");
  // It begins with a certificate, and every certificate in Base64 begins with MII.
  return /MII[\w-]+\.\d+\.[\w-]+/.exec(joined)?.[0] ?? joined.replace(/[^\w.-]/g, "");
}

/** Keeps a view current, from whichever scheduler answers. Each passes reads on to the leader. */
export class Feed {
  #view;
  #origins;
  #heardAtMs = steadyMs();
  #vmsRead = { atMs: 0, lastMs: 0, tookMs: 0 };
  #trouble = "";

  constructor(view, origins) {
    this.#view = view;
    this.#origins = [...new Set([location.origin, ...origins])];
  }

  async run() {
    this.#takeTokenFromAddress();
    addEventListener("hashchange", () => this.#takeTokenFromAddress());
    byId("sign-in").addEventListener("submit", (event) => {
      event.preventDefault();
      sessionStorage.token = tokenIn(byId("token").value);
      byId("token").value = "";
    });
    setInterval(() => this.#checkAge(), 1000);
    for (;;) {
      await sleep((await this.#refresh()) ? EVERY_MS : RETRY_MS);
    }
  }

  /** The token leaves the address bar, where it could be seen or bookmarked. */
  #takeTokenFromAddress() {
    const token = /^#token=([\w.-]+)$/.exec(location.hash)?.[1];
    if (token) {
      sessionStorage.token = token;
      history.replaceState(null, "", location.pathname);
    }
  }

  async #refresh() {
    const askedAtMs = steadyMs();
    const share = this.#view.showsVms ? BUSY_SHARE.inSight : BUSY_SHARE.outOfSight;
    const withVms = askedAtMs - this.#vmsRead.atMs >= this.#vmsRead.tookMs / share;
    let answer;
    try {
      answer = await this.#askAny(`/v1/report?vms=${withVms}`);
    } catch (failures) {
      this.#trouble =
        failures.errors.find((error) => error.cause)?.cause ?? "No scheduler answers.";
      return false;
    }
    byId("sign-in").hidden = !answer.refused;
    if (answer.refused) {
      byId("refusal").textContent = sessionStorage.token ? answer.body.error : "";
      this.#trouble = "Sign in again.";
      return false;
    }
    this.#view.show(answer.body, withVms);
    // An answer may have been on its way ever since it was asked for.
    this.#heardAtMs = askedAtMs;
    this.#trouble = "";
    this.#checkAge();
    if (withVms) {
      // The wait for a leader is no work, and nor is a stall, which one read alone would show.
      const lastMs = steadyMs() - answer.beganAtMs;
      this.#vmsRead = { atMs: askedAtMs, lastMs, tookMs: Math.min(lastMs, this.#vmsRead.lastMs) };
    }
    return true;
  }

  /** The first answer. The next scheduler is asked when the one before fails or is slow. */
  async #askAny(path) {
    const done = new AbortController();
    const signal = AbortSignal.any([done.signal, AbortSignal.timeout(TIMEOUT_MS)]);
    let turn = Promise.resolve();
    const calls = this.#origins.map((origin) => {
      const call = turn.then(() => this.#ask(origin, path, signal));
      turn = turn.then(() =>
        Promise.race([
          sleep(HEDGE_MS),
          call.then(
            () => sleep(HEDGE_MS),
            () => {},
          ),
        ]),
      );
      return call;
    });
    try {
      const answer = await Promise.any(calls);
      this.#origins = [...new Set([answer.origin, ...this.#origins])];
      return answer;
    } finally {
      done.abort();
    }
  }

  async #ask(origin, path, signal) {
    const headers = sessionStorage.token ? { Authorization: `Bearer ${sessionStorage.token}` } : {};
    const response = await fetch(origin + path, { headers, signal, credentials: "include" });
    const beganAtMs = steadyMs();
    const body = await response.json();
    if (!response.ok && response.status !== 401) {
      throw new Error(`${origin} refused`, { cause: body.error });
    }
    return { origin, body, beganAtMs, refused: !response.ok };
  }

  #checkAge() {
    const ageMs = steadyMs() - this.#heardAtMs;
    const signingIn = byId("main").hidden && !byId("sign-in").hidden;
    if (signingIn) {
      this.#heardAtMs = steadyMs();
      this.#view.warn(null);
    } else if (ageMs > STALE_MS) {
      this.#view.warn(
        `Out of date by ${duration(ageMs / 1000)}. ${this.#trouble || "Waiting for a leader."}`,
      );
    }
  }
}
