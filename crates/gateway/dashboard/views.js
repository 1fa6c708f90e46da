// Each function turns API responses into the contents of one section.

import {
  createElement,
  createNote,
  createNumberColumn,
  createTable,
  createTextColumn,
  formatBytes,
  formatCount,
  formatDuration,
} from "./elements.js";

const MAX_ROW_COUNT = 20;
const SEVERITIES = ["bad", "warning", "good"];
const JOB_SEVERITIES = { succeeded: "good", failed: "bad", cancelled: "note" };

function sumValues(rows, key) {
  return rows.reduce((sum, row) => sum + (row[key] ?? 0), 0);
}

/** Returns the node's state and its severity. */
function classifyNode(member, health, hasReports) {
  if (!member.is_up) return ["down", "bad"];
  if (member.is_suspect) return ["suspect", "bad"];
  if (hasReports && !health) return ["not answering", "warning"];
  if (health && !health.is_ready) return ["not ready", "warning"];
  if (health?.missing_object_count || health?.lost_segment_count) return ["data missing", "bad"];
  if (health && !health.is_healthy) return ["repairing", "warning"];
  return member.role === "voter" ? ["up", "good"] : [member.role, "warning"];
}

function describeReplication(reports) {
  const objectCount = sumValues(reports, "under_replicated_object_count");
  const segmentCount = sumValues(reports, "under_replicated_record_segment_count");
  const repairCount = sumValues(reports, "pending_repair_count");
  const state =
    objectCount + segmentCount > 0
      ? `${formatCount(objectCount)} object replicas and ${formatCount(segmentCount)} record ` +
        "segments lack another copy"
      : "no under-replication is reported";
  const size = formatBytes(sumValues(reports, "durable_bytes"));
  const free = formatBytes(sumValues(reports, "free_bytes"));
  return `Replication: ${size} in replicas, ${free} free; ${state}; ${formatCount(repairCount)} repairs pending.`;
}

/** `reports` is null unless the token belongs to the operator's tenant. */
export function renderNodes(cluster, reports) {
  const reportsByNode = new Map(reports?.map((report) => [report.node, report]));
  const nodes = cluster.members.map((member) => {
    const health = reportsByNode.get(member.index);
    const [state, severity] = classifyNode(member, health, reports !== null);
    return { ...member, ...health, state, severity };
  });
  const upNodes = nodes.filter((node) => node.is_up);
  const leader = cluster.leader === null ? "there is no leader" : `node ${cluster.leader} leads`;
  const busy = reports ? `${formatCount(sumValues(reports, "busy_slot_count"))} busy of ` : "";
  const summary =
    `${formatCount(upNodes.length)} of ${formatCount(nodes.length)} nodes are up; ${leader}; ` +
    `${busy}${formatCount(sumValues(upNodes, "slot_count"))} slots.`;
  const swatches = nodes.map(({ index, state, severity }) =>
    createElement("span", { class: `swatch ${severity}`, title: `node ${index}: ${state}` }),
  );
  const columns = [
    createTextColumn("Node", (node) => node.index),
    createTextColumn("State", (node) => createElement("span", { class: node.severity }, node.state)),
    createTextColumn("Endpoint", (node) => node.endpoint),
    createNumberColumn("Slots", "slot_count"),
  ];
  if (reports) {
    columns.push(
      createNumberColumn("Busy", "busy_slot_count"),
      createNumberColumn("Runnable steps", "runnable_step_count"),
      createNumberColumn("Replicas", "durable_bytes", formatBytes),
      createNumberColumn("Under-replicated", "under_replicated_object_count"),
      createNumberColumn("Corrupt copies", "corrupt_copy_count"),
    );
  }
  const getRank = (node) => SEVERITIES.indexOf(node.severity);
  nodes.sort((first, second) => getRank(first) - getRank(second));
  return [
    createElement("p", {}, summary, " ", reports ? describeReplication(reports) : ""),
    createElement("div", { class: "grid", "aria-hidden": true }, swatches),
    ...createTable(columns, nodes, MAX_ROW_COUNT),
  ];
}

function renderProgress(job) {
  if (job.state in JOB_SEVERITIES) return `${formatCount(job.step_count)} steps`;
  return [
    createElement("progress", { value: job.finished_step_count, max: job.step_count }),
    `${formatCount(job.finished_step_count)} of ${formatCount(job.step_count)}`,
    job.waiting_for ? `, waiting for ${job.waiting_for}` : "",
  ];
}

export function renderJobs(jobs, selectedId) {
  if (jobs.length === 0) return [createNote("The tenant has no jobs.")];
  const createLink = ({ job }) => {
    const attributes = { href: `#${job}`, ...(job === selectedId && { "aria-current": true }) };
    return createElement("a", attributes, createElement("code", {}, job));
  };
  const columns = [
    createTextColumn("Job", createLink),
    createTextColumn("Submitted", (job) => new Date(job.submitted_at_ms).toLocaleString()),
    createTextColumn("State", ({ state }) =>
      createElement("span", { class: JOB_SEVERITIES[state] ?? "executing" }, state),
    ),
    createTextColumn("Progress", renderProgress),
    createNumberColumn("Executions", "execution_count"),
    createNumberColumn("Memo hits", "memo_hit_count"),
    createNumberColumn("Transferred", "transferred_bytes", formatBytes),
    createNumberColumn("Credits", "price"),
  ];
  return createTable(columns, jobs, jobs.length);
}

/** Stacked bars over time. The full height is every slot of the cluster. */
function createChart({ intervals, duration_us }) {
  const bars = intervals.flatMap(({ start_us, end_us, executing_us, waiting_us, idle_us }) => {
    const scale = 100 / (executing_us + waiting_us + idle_us || 1);
    const [x, width] = [start_us, end_us - start_us].map((time) => (1000 * time) / duration_us);
    const createBar = (kind, top, size) =>
      createElement("rect", { class: kind, x, width, y: 100 - top * scale, height: size * scale });
    return [
      createBar("executing", executing_us, executing_us),
      createBar("waiting", executing_us + waiting_us, waiting_us),
    ];
  });
  const attributes = { viewBox: "0 0 1000 100", preserveAspectRatio: "none", role: "img" };
  return createElement("svg", { ...attributes, "aria-label": "Slot use over time" }, bars);
}

export function renderTimeline(jobId, timeline) {
  if (!jobId) return [createNote("No job is selected.")];
  if (!timeline?.duration_us) return [createNote(`Job ${jobId} has no timeline yet.`)];
  const total = timeline.executing_us + timeline.waiting_us + timeline.idle_us || 1;
  const labels = { executing: "executing", waiting: "waiting for data", idle: "idle" };
  const legend = Object.entries(labels).flatMap(([kind, label]) => [
    createElement("span", { class: `swatch ${kind}` }),
    createElement("span", {}, ` ${label} ${((100 * timeline[`${kind}_us`]) / total).toFixed(1)}%`),
  ]);
  const ticks = [0, timeline.duration_us / 2, timeline.duration_us].map((time) =>
    createElement("span", {}, formatDuration(time)),
  );
  const columns = [
    createTextColumn("Node, busiest first", (node) => node.node),
    createNumberColumn("Executions", "execution_count"),
    createNumberColumn("Executing", "executing_us", formatDuration),
    createNumberColumn("Waiting for data", "waiting_us", formatDuration),
    createNumberColumn("Idle", "idle_us", formatDuration),
    createNumberColumn("Transferred", "transferred_bytes", formatBytes),
  ];
  const slots = `${formatCount(timeline.slot_count)} slots`;
  return [
    createNote(`Job ${jobId} on ${slots}. Planning took ${formatDuration(timeline.planning_us)}.`),
    createElement("p", { class: "legend" }, legend),
    createChart(timeline),
    createElement("div", { class: "axis note" }, ticks),
    ...createTable(columns, timeline.nodes.toSorted((a, b) => a.idle_us - b.idle_us), 10),
  ];
}

export function renderFaults(faults) {
  if (faults.length === 0) return [createNote("None.")];
  const createEvidence = ({ node, outcome }) =>
    createElement("div", {}, `node ${node}: `, createElement("code", {}, outcome));
  const columns = [
    createTextColumn("Step", (fault) => createElement("code", { class: "bad" }, fault.computation)),
    createTextColumn("Evidence, not results", (fault) => fault.evidence.map(createEvidence)),
  ];
  const note = createNote("“hashfold faults” lists the affected outputs.");
  return [...createTable(columns, faults, MAX_ROW_COUNT), note];
}

/** `usage` is the selected job's, or null while it is unfinished. */
export function renderBill(tenants, usage) {
  const tenantColumns = [
    createTextColumn("Tenant", (tenant) => tenant.name),
    createNumberColumn("Jobs", "job_count"),
    createNumberColumn("Credits", "price"),
  ];
  const byPrice = (first, second) => second.price - first.price;
  const totals = createTable(tenantColumns, tenants.toSorted(byPrice), MAX_ROW_COUNT);
  if (usage?.procedures_error) {
    return [...totals, createNote(`Job ${usage.job} lacks items: ${usage.procedures_error}`)];
  }
  if (!usage?.procedures.length) return totals;
  const itemColumns = [
    createTextColumn("Procedure", (item) => createElement("code", {}, item.procedure.slice(0, 16))),
    createNumberColumn("Executions", "execution_count"),
    createNumberColumn("Fuel", "fuel"),
    createNumberColumn("Read", "input_bytes", formatBytes),
    createNumberColumn("Written", "output_bytes", formatBytes),
    createNumberColumn("Credits", "price"),
  ];
  const items = createTable(itemColumns, usage.procedures.toSorted(byPrice), MAX_ROW_COUNT);
  return [...totals, createNote(`Job ${usage.job}:`), ...items];
}
