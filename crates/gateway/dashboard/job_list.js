// The list of jobs: every unfinished one, and a page of the finished ones.

import { fetchJson } from "./api.js";

const PAGE_LENGTH = 15;
const MAX_UNFINISHED_JOB_COUNT = 100;

export class JobList {
  /** The `before` parameter of each page up to the current one, except the first. */
  #cursors = [];
  #nextCursor = null;
  #filter = { search: "", tenant: "" };

  setFilter(filter) {
    [this.#filter, this.#cursors, this.#nextCursor] = [filter, [], null];
  }

  hasNewerPage() {
    return this.#cursors.length > 0;
  }

  hasOlderPage() {
    return this.#nextCursor !== null;
  }

  selectNewerPage() {
    [this.#cursors, this.#nextCursor] = [this.#cursors.slice(0, -1), null];
  }

  selectOlderPage() {
    if (!this.hasOlderPage()) return;
    [this.#cursors, this.#nextCursor] = [[...this.#cursors, this.#nextCursor], null];
  }

  /** Returns null if the viewer has chosen another page meanwhile. */
  async loadPage() {
    const [{ search, tenant }, cursors] = [this.#filter, this.#cursors];
    // In this order, a job that finishes in between is in both lists instead of neither.
    const unfinished = await fetchJson("jobs", {
      ...{ search, tenant, all_tenants: !tenant, state: "unfinished", progress: true },
      limit: MAX_UNFINISHED_JOB_COUNT + 1,
    });
    const finished = await fetchJson("jobs", {
      ...{ search, tenant, state: "finished", before: cursors.at(-1) },
      limit: PAGE_LENGTH + 1,
    });
    if (cursors !== this.#cursors) return null;
    const page = finished.slice(0, PAGE_LENGTH);
    this.#nextCursor = finished.length > PAGE_LENGTH ? page.at(-1).ordinal : null;
    const isStillUnfinished = ({ job }) => !page.some((other) => other.job === job);
    return {
      jobs: [...unfinished.slice(0, MAX_UNFINISHED_JOB_COUNT).filter(isStillUnfinished), ...page],
      isFiltered: search !== "",
      hasMoreUnfinished: unfinished.length > MAX_UNFINISHED_JOB_COUNT,
    };
  }

  /** Returns the IDs that start with `prefix`, or at least two of them. */
  async findJobIds(prefix) {
    const findJobs = (state) => fetchJson("jobs", { all_tenants: true, state, id_prefix: prefix, limit: 2 });
    const jobs = [...(await findJobs("unfinished")), ...(await findJobs("finished"))];
    return [...new Set(jobs.map(({ job }) => job))];
  }
}
