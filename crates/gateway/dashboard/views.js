// Each function turns API responses into the contents of one section.

import {
  createElement,
  createNote,
  createNumberColumn,
  createTable,
  createTextColumn,
  formatBytes,
  formatCount,
} from "./elements.js";

const MAX_ROW_COUNT = 20;
const SEVERITIES = ["bad", "warning", "good"];

function sumValues(rows, key) {
  return rows.reduce((sum, row) => sum + (row[key] ?? 0), 0);
}

/** Returns the node's state and its severity. */
function classifyNode(member, health, hasReports, slowResources) {
  if (!member.is_up) return ["down", "bad"];
  if (member.is_suspect) return ["suspect", "bad"];
  if (hasReports && !health) return ["not answering", "warning"];
  if (health && !health.is_ready) return ["not ready", "warning"];
  if (health?.missing_object_count || health?.lost_segment_count) return ["data missing", "bad"];
  if (slowResources) return [`slow ${slowResources.join(", ")}`, "warning"];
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
export function renderNodes(cluster, reports, isStale = false) {
  const reportsByNode = new Map(reports?.map((report) => [report.node, report]));
  const nodes = cluster.members.map((member) => {
    const health = reportsByNode.get(member.index);
    const [state, severity] = isStale
      ? ["unknown", "note"]
      : classifyNode(member, health, reports !== null, cluster.slow_nodes?.[member.index]);
    return { ...member, ...health, state, severity };
  });
  const upNodes = nodes.filter((node) => node.is_up && node.state !== "not answering");
  const busy = reports ? `${formatCount(sumValues(reports, "busy_slot_count"))} busy of ` : "";
  const summary =
    `${formatCount(upNodes.length)} of ${formatCount(nodes.length)} nodes are up; node ${cluster.leader} leads; ` +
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
    isStale
      ? createElement("p", {}, `The state of the ${formatCount(nodes.length)} nodes is unknown.`)
      : createElement("p", {}, summary, " ", reports ? describeReplication(reports) : ""),
    createElement("div", { class: "grid", "aria-hidden": true }, swatches),
    ...createTable(columns, nodes, MAX_ROW_COUNT, (node) => node.index),
  ];
}

export function renderFaults(faults, searchedJobCount) {
  if (faults.length === 0) return [createNote("None.")];
  const createEvidence = ({ node, outcome }) =>
    createElement("div", {}, `node ${node}: `, createElement("code", {}, outcome));
  const createJobLinks = ({ affected_outputs = [] }) =>
    [...new Set(affected_outputs.map(({ job }) => job))].map((job) =>
      createElement("div", {}, createElement("a", { href: `#${job}` }, createElement("code", {}, job))),
    );
  const columns = [
    createTextColumn("Step", (fault) => createElement("code", { class: "bad" }, fault.computation)),
    createTextColumn("Evidence, not results", (fault) => fault.evidence.map(createEvidence)),
    createTextColumn("Affected jobs", createJobLinks),
  ];
  const note = createNote(`Your newest ${searchedJobCount} jobs are searched. “hashfold faults” searches all.`);
  return [...createTable(columns, faults, MAX_ROW_COUNT), note];
}

/** `usage` is the selected job. It has `procedures` once it is finished. */
export function renderBill(tenants, usage) {
  const tenantColumns = [
    createTextColumn("Tenant", (tenant) => tenant.name),
    createNumberColumn("Jobs", "job_count"),
    createNumberColumn("Credits", "price"),
    createNumberColumn("This month", "current_month_price"),
    createNumberColumn("Monthly limit", "monthly_credits", (limit) => (limit === null ? "none" : formatCount(limit))),
    createNumberColumn("Weight", "weight"),
  ];
  const byPrice = (first, second) => second.price - first.price;
  const sortedTenants = tenants.toSorted(byPrice);
  const totals = createTable(tenantColumns, sortedTenants, MAX_ROW_COUNT, (tenant) => tenant.name);
  if (!usage?.procedures?.length) return totals;
  const itemColumns = [
    createTextColumn("Procedure", (item) => createElement("code", {}, item.procedure.slice(0, 16))),
    createNumberColumn("Paid executions", "execution_count"),
    createNumberColumn("Fuel", "fuel"),
    createNumberColumn("Read", "input_bytes", formatBytes),
    createNumberColumn("Written", "output_bytes", formatBytes),
    createNumberColumn("Credits", "price"),
  ];
  const items = createTable(itemColumns, usage.procedures.toSorted(byPrice), MAX_ROW_COUNT);
  const itemizedPrice = sumValues(usage.procedures, "price");
  const remark = itemizedPrice === usage.price ? "" : ", whose report itemizes only a part of its price";
  return [...totals, createNote(`Job ${usage.job}${remark}:`), ...items];
}
