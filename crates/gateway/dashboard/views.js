// Turns the faults and the bill into the contents of their sections.

import {
  createElement,
  createNote,
  createNumberColumn,
  createTable,
  createTextColumn,
  formatBytes,
  formatCount,
  sumValues,
} from "./elements.js";

const MAX_ROW_COUNT = 20;

/** Another tenant's jobs come without their outputs. */
export function listAffectedJobs({ affected_outputs = [], affected_jobs = [] }) {
  return [...new Set([...affected_outputs.map(({ job }) => job), ...affected_jobs])];
}

export function renderFaults(faults, searchedJobCount) {
  if (faults.length === 0) return [createNote("None.")];
  const createEvidence = ({ node, outcome }) =>
    createElement("div", {}, `node ${node}: `, createElement("code", {}, outcome));
  const createJobLinks = (fault) =>
    listAffectedJobs(fault).map((job) =>
      createElement("div", {}, createElement("a", { href: `#${job}` }, createElement("code", {}, job))),
    );
  const columns = [
    createTextColumn("Step", (fault) => createElement("code", { class: "bad" }, fault.computation)),
    createTextColumn("Evidence, not results", (fault) => fault.evidence.map(createEvidence)),
    createTextColumn("Affected jobs", createJobLinks),
  ];
  const note = createNote(
    `The newest ${searchedJobCount} jobs of each tenant in view are searched. “hashfold faults” searches all of yours.`,
  );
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
  if (usage && tenants.length && !tenants.some(({ name }) => name === usage.tenant)) {
    return [...totals, createNote(`Job ${usage.job} is not on your bill. Its owner, ${usage.tenant}, pays for it.`)];
  }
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
  return [...totals, createNote(`Job ${usage.job} of ${usage.tenant}${remark}:`), ...items];
}
