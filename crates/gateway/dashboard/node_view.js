// Turns the members and their health into the contents of the section on nodes.

import {
  createElement,
  createNumberColumn,
  createTable,
  createTextColumn,
  formatBytes,
  formatCount,
  formatQuantity,
  sumValues,
} from "./elements.js";

/** Each node that is down adds a row, up to the maximum. */
const [MIN_ROW_COUNT, MAX_ROW_COUNT] = [20, 200];
const SEVERITIES = ["bad", "warning", "good"];
/** Each holder of an object's record counts it as missing. A striped blob's record has the most. */
const RECORD_COPY_COUNT = 5;
const DIVERGENCE_ALERT =
  "The control log has lost entries. Uploads may be unreadable, and no space is freed, until the operator " +
  "runs hashfold cluster acknowledge-divergence.";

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

function formatShare(share) {
  return share.toLocaleString("en", { style: "percent", maximumSignificantDigits: 2 });
}

/** Returns one sentence for each kind of data that cannot be read. */
function listUnavailableData({ reports, availability }) {
  const { unavailable_replica_share, lost_replica_share, unavailable_stripe_share } = availability;
  const unreachableShare = unavailable_replica_share - lost_replica_share;
  const stripeShare = sumValues(reports, "shard_count") ? unavailable_stripe_share : 0;
  const missingCount = Math.ceil(sumValues(reports, "missing_object_count") / RECORD_COPY_COUNT);
  const replicas = "of the replicated objects and of the records";
  return [
    lost_replica_share && `Data is lost: about ${formatShare(lost_replica_share)} ${replicas} lost every disk.`,
    unreachableShare && `Data is unreachable: about ${formatShare(unreachableShare)} ${replicas} have no live holder.`,
    stripeShare && `Data is unreachable: about ${formatShare(stripeShare)} of the striped blobs have too few live shards.`,
    missingCount && `No copy was found of at least ${formatQuantity(missingCount, "object")}.`,
  ].filter(Boolean);
}

/** Names every node that is down, however few of them the table has room for. */
function describeDownNodes(nodes) {
  const domains = Map.groupBy(nodes, (node) => node.failure_domain);
  const describeDomain = ([domain, members]) =>
    members.map((member) => member.index).join(", ") + (domain ? ` in ${domain}` : "");
  return `Down: ${[...domains].map(describeDomain).join("; ")}.`;
}

function describeReplication(reports, hasUnavailableData) {
  const objectCount = sumValues(reports, "under_replicated_object_count");
  const segmentCount = sumValues(reports, "under_replicated_record_segment_count");
  const repairCount = sumValues(reports, "pending_repair_count");
  const state =
    objectCount + segmentCount > 0
      ? `${formatCount(objectCount)} object replicas and ${formatCount(segmentCount)} record ` +
        "segments lack another copy"
      : hasUnavailableData
        ? "repair cannot copy the data above"
        : "no under-replication is reported";
  const size = formatBytes(sumValues(reports, "durable_bytes"));
  const free = formatBytes(sumValues(reports, "free_bytes"));
  return `Replication: ${size} in replicas, ${free} free; ${state}; ${formatCount(repairCount)} repairs pending.`;
}

/** `health` is null unless the token belongs to the operator's tenant. */
export function renderNodes(cluster, health, isStale = false) {
  const reports = health?.reports ?? null;
  const reportsByNode = new Map(reports?.map((report) => [report.node, report]));
  const nodes = cluster.members.map((member) => {
    const report = reportsByNode.get(member.index);
    const [state, severity] = isStale
      ? ["unknown", "note"]
      : classifyNode(member, report, reports !== null, cluster.slow_nodes?.[member.index]);
    return { ...member, ...report, state, severity };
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
    ...(nodes.some((node) => node.failure_domain) ? [createTextColumn("Rack", (node) => node.failure_domain)] : []),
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
  const getRank = (node) => (node.is_up ? SEVERITIES.indexOf(node.severity) : -1);
  nodes.sort((first, second) => getRank(first) - getRank(second));
  const downNodes = nodes.filter((node) => node.state === "down");
  const alerts = health && !isStale ? listUnavailableData(health) : [];
  const warnings = cluster.health?.open_divergence_count && !isStale ? [DIVERGENCE_ALERT] : [];
  const rowCount = Math.min(MAX_ROW_COUNT, MIN_ROW_COUNT + downNodes.length);
  return [
    ...[...alerts, ...warnings].map((text) =>
      createElement("p", { class: "alert", role: "alert", "data-key": "alert" }, text),
    ),
    isStale
      ? createElement("p", {}, `The state of the ${formatCount(nodes.length)} nodes is unknown.`)
      : createElement("p", {}, summary, " ", reports ? describeReplication(reports, alerts.length > 0) : ""),
    ...(downNodes.length ? [createElement("p", { class: "bad" }, describeDownNodes(downNodes))] : []),
    createElement("div", { class: "grid", "aria-hidden": true }, swatches),
    ...createTable(columns, nodes, rowCount, (node) => node.index),
  ];
}
