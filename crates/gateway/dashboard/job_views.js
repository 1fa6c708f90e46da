// Each function turns API responses about jobs into the contents of one section.

import {
  createElement,
  createNote,
  createNumberColumn,
  createTable,
  createTextColumn,
  formatBytes,
  formatCount,
  formatDuration,
  formatQuantity,
} from "./elements.js";

const JOB_SEVERITIES = { succeeded: "good", failed: "bad", cancelled: "note" };
const VERDICTS = {
  failed: "failed",
  determinism_fault: "has a determinism fault",
  unconfirmed: "is unconfirmed",
  not_found: "was not found",
};

export function isFinished(job) {
  return job.state in JOB_SEVERITIES;
}

function formatTime(timeMs) {
  return new Date(timeMs).toLocaleString();
}

function renderState({ state, is_released }, isFaulted) {
  const text = [state, isFaulted && "determinism fault", is_released && "released"].filter(Boolean).join(", ");
  return createElement("span", { class: isFaulted ? "bad" : (JOB_SEVERITIES[state] ?? "executing") }, text);
}

function renderProgress(job) {
  if (job.state === "succeeded") return formatQuantity(job.step_count, "step");
  return [
    createElement("progress", { value: job.finished_step_count, max: job.step_count }),
    `${formatCount(job.finished_step_count)} of ${formatCount(job.step_count)}`,
    job.waiting_for ? `, waiting for ${job.waiting_for}` : "",
  ];
}

export function renderJobs({ jobs, isFiltered, hasMoreUnfinished }, selectedId, showsTenants, faultedIds) {
  if (jobs.length === 0) {
    return [createNote(isFiltered ? "No job matches." : "The tenant has no jobs.")];
  }
  const createLink = ({ job }) => {
    const attributes = { href: `#${job}`, ...(job === selectedId && { "aria-current": true }) };
    return createElement("a", attributes, createElement("code", {}, job));
  };
  const columns = [
    createTextColumn("Job", createLink),
    ...(showsTenants ? [createTextColumn("Tenant", (job) => job.tenant)] : []),
    createTextColumn("Label", (job) => createElement("bdi", { class: "label" }, job.label ?? "")),
    ...(jobs.some((job) => job.priority !== "normal") ? [createTextColumn("Priority", (job) => job.priority)] : []),
    createTextColumn("Submitted", (job) => formatTime(job.submitted_at_ms)),
    createTextColumn("State", (job) => renderState(job, faultedIds.has(job.job))),
    createTextColumn("Progress", renderProgress),
    createNumberColumn("Paid executions", "execution_count"),
    createNumberColumn("Credits", "price"),
  ];
  const notes = hasMoreUnfinished ? [createNote("More jobs are unfinished. Search to find one.")] : [];
  return [...createTable(columns, jobs, jobs.length, (job) => job.job), ...notes];
}

function renderFailures({ failures, failed_output_count }) {
  if (failed_output_count === 0) return [];
  const createItem = ({ name, status, error }) => {
    const parts = ["Output “", createElement("bdi", {}, name), `” ${VERDICTS[status]}:`];
    const title = createElement("span", { class: "bad" }, parts);
    return createElement("li", {}, title, createElement("pre", {}, error));
  };
  const omittedCount = failed_output_count - failures.length;
  const notes = omittedCount > 0 ? [`Other outputs without a result: ${formatCount(omittedCount)}`] : [];
  return [createElement("ul", {}, failures.map(createItem)), ...notes.map(createNote)];
}

function renderStepFailure(error) {
  return [createElement("span", { class: "bad" }, "A step has failed:"), createElement("pre", {}, error)];
}

/** `job` is a summary, or a status if the job's report is unavailable. */
export function renderJob({ job, message }) {
  if (!job) return [createElement("p", { class: "warning" }, message)];
  const fields = [
    ["Job", createElement("code", {}, job.job)],
    ["Label", createElement("bdi", {}, job.label ?? "none")],
    ["Tenant", job.tenant],
    ["Priority", job.priority],
    ...(job.attachments ? [["Attachments", createElement("code", {}, job.attachments)]] : []),
    ["State", renderState(job, job.failures?.some(({ status }) => status === "determinism_fault"))],
    ["Submitted", formatTime(job.submitted_at_ms)],
    ["Finished", job.finished_at_ms === null ? "not yet" : formatTime(job.finished_at_ms)],
    ["Progress", renderProgress(job)],
    ["Paid executions", formatCount(job.execution_count)],
    ["Memo hits", formatCount(job.memo_hit_count)],
    // Transfers are counted only for the cluster's first tenant.
    ...(job.transferred_bytes ? [["Transferred", formatBytes(job.transferred_bytes)]] : []),
    ["Price", `${formatQuantity(job.price, "credit")}, billed to ${job.tenant}`],
  ];
  const createField = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  return [
    createElement("dl", {}, fields.map(createField)),
    ...(job.failures ? renderFailures(job) : []),
    ...(job.step_failure ? renderStepFailure(job.step_failure) : []),
    ...(message ? [createElement("p", { class: "warning" }, message)] : []),
  ];
}

/** Stacked bars over time. The full height is every slot of the cluster. */
function createChart({ intervals, duration_us, unknown_us }) {
  const bars = intervals.flatMap(({ start_us, end_us, executing_us, waiting_us, queued_us, idle_us }) => {
    const scale = 100 / (executing_us + waiting_us + queued_us + idle_us || 1);
    const [x, width] = [start_us, end_us - start_us].map((time) => (1000 * time) / duration_us);
    const createBar = (kind, top, size) =>
      createElement("rect", { class: kind, x, width, y: 100 - top * scale, height: size * scale });
    return [
      createBar("executing", executing_us, executing_us),
      createBar("waiting", executing_us + waiting_us, waiting_us),
      createBar("queued", executing_us + waiting_us + queued_us, queued_us),
    ];
  });
  if (unknown_us) {
    bars.push(createElement("rect", { class: "unknown", width: (1000 * unknown_us) / duration_us, height: 100 }));
  }
  const attributes = { viewBox: "0 0 1000 100", preserveAspectRatio: "none", role: "img" };
  return createElement("svg", { ...attributes, "aria-label": "Slot use over time" }, bars);
}

export function renderTimeline(jobId, timeline) {
  if (!jobId) return [createNote("No job is selected.")];
  if (!timeline?.duration_us) return [createNote(`Job ${jobId} has no timeline yet.`)];
  const total = timeline.executing_us + timeline.waiting_us + timeline.queued_us + timeline.idle_us || 1;
  const labels = { executing: "executing", waiting: "waiting for data", queued: "waiting for other jobs", idle: "idle" };
  const legend = Object.entries(labels).flatMap(([kind, label]) => [
    createElement("span", { class: `swatch ${kind}` }),
    createElement("span", {}, ` ${label} ${((100 * timeline[`${kind}_us`]) / total).toFixed(1)}%`),
  ]);
  if (timeline.unknown_us) {
    const label = ` unknown: the first ${formatDuration(timeline.unknown_us)}, before a restart`;
    legend.push(createElement("span", { class: "swatch unknown" }), createElement("span", {}, label));
  }
  const ticks = [0, timeline.duration_us / 2, timeline.duration_us].map((time) =>
    createElement("span", {}, formatDuration(time)),
  );
  const columns = [
    createTextColumn("Node, busiest first", (node) => node.node),
    createNumberColumn("Executions, with retries and checks", "execution_count"),
    createNumberColumn("Executing", "executing_us", formatDuration),
    createNumberColumn("Waiting for data", "waiting_us", formatDuration),
    createNumberColumn("Waiting for other jobs", "queued_us", formatDuration),
    createNumberColumn("Idle", "idle_us", formatDuration),
  ];
  if (timeline.nodes.some((node) => node.transferred_bytes)) {
    columns.push(createNumberColumn("Transferred", "transferred_bytes", formatBytes));
  }
  const slots = formatQuantity(timeline.slot_count, "slot");
  return [
    createNote(`Job ${jobId} on ${slots}. Planning took ${formatDuration(timeline.planning_us)}.`),
    createElement("p", { class: "legend" }, legend),
    createChart(timeline),
    createElement("div", { class: "axis note" }, ticks),
    ...createTable(columns, timeline.nodes.toSorted((a, b) => a.idle_us - b.idle_us), 10),
  ];
}
