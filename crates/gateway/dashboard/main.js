// Signs the viewer in, polls the API, and marks what is out of date.

import { renderRefs, renderShares } from "./access_views.js";
import { fetchJson, fetchResponse, forgetToken, hasToken, storeToken } from "./api.js";
import { loadComparison } from "./comparison_view.js";
import { createElement } from "./elements.js";
import { loadDetails } from "./job_details.js";
import { JobList } from "./job_list.js";
import { renderJob, renderJobs, renderTimeline } from "./job_views.js";
import { renderNodes } from "./node_view.js";
import { patchChildren } from "./patch.js";
import { Poller } from "./poller.js";
import { listAffectedJobs, renderBill, renderFaults } from "./views.js";

const JOB_INTERVAL_MS = 1000;
const CLUSTER_INTERVAL_MS = 3000;
const SEARCHED_JOB_COUNT = 100;
const STALENESS_INTERVAL_MS = 250;

const getElement = (id) => document.getElementById(id);

const jobList = new JobList();
const [readinessPoller, nodePoller, accountPoller, listPoller, detailsPoller, accessPoller] = Array.from(
  { length: 6 },
  () => new Poller(),
);
const SECTION_POLLERS = {
  nodes: nodePoller,
  jobs: listPoller,
  job: detailsPoller,
  timeline: detailsPoller,
  refs: accessPoller,
  shares: accessPoller,
  faults: accountPoller,
  bill: accountPoller,
};

let canSeeHealth = true;
let nodes = null;
let tenants = [];
let faultCount = 0;
/** The jobs that each fault affects. `key` names the fault count and the tenants. `faults` is null until they are found. */
let faultSearch = null;
let page = null;
let details = {};
let needsScroll = location.hash.length > 1;

function showSection(id, children) {
  if (hasToken()) patchChildren(getElement(id), children);
}

function getProblem(poller) {
  return readinessPoller.getProblem() ?? poller.getProblem();
}

function showNodes() {
  if (!nodes) return;
  // Only a leader marks nodes as down.
  const isStale = getProblem(nodePoller) !== null || nodes[0].leader === null;
  showSection("nodes", renderNodes(...nodes, isStale));
}

function listFaultedJobs() {
  return new Set(faultSearch?.faults?.flatMap(listAffectedJobs));
}

function scrollToJob() {
  getElement("job")?.closest("section").scrollIntoView();
}

function showJobs() {
  if (!hasToken()) return;
  if (page) showSection("jobs", renderJobs(page, details.job?.job, tenants.length > 1, listFaultedJobs()));
  getElement("newer").disabled = !jobList.hasNewerPage();
  getElement("older").disabled = !jobList.hasOlderPage();
  // The sections above the linked job move it until they have loaded.
  if (needsScroll && nodes && page && details.link) {
    needsScroll = false;
    scrollToJob();
  }
}

function showDetails() {
  showSection("job", renderJob(details));
  showSection("timeline", renderTimeline(details.job?.job, details.timeline));
  showSection("bill", renderBill(tenants, details.job));
  showJobs();
}

function showStaleness() {
  if (!hasToken()) return;
  for (const [id, poller] of Object.entries(SECTION_POLLERS)) {
    const section = getElement(id).closest("section");
    const isStale = getProblem(poller) !== null;
    if (section.classList.contains("stale") === isStale) continue;
    section.classList.toggle("stale", isStale);
    const age = poller.refreshedAt ? `old: as of ${poller.refreshedAt.toLocaleString()}` : "not loaded";
    section.querySelector("h2 small").textContent = isStale ? age : "";
    if (poller === nodePoller) showNodes();
  }
  const problems = new Set(Object.values(SECTION_POLLERS).map(getProblem).filter(Boolean));
  const subject = document.querySelector("main").hidden ? "The token is not checked yet" : "The page is out of date";
  const warning = problems.size ? `${subject}: ${[...problems].join("; ")}.` : "";
  if (getElement("error").textContent !== warning) getElement("error").textContent = warning;
}

async function fetchHealthReports() {
  try {
    if (!canSeeHealth) return null;
    const [reports, availability] = await Promise.all([fetchJson("nodes"), fetchJson("availability")]);
    return { reports, availability };
  } catch (error) {
    if (error.status !== 403) throw error;
    canSeeHealth = false;
    return null;
  }
}

async function refreshNodes() {
  nodes = await Promise.all([fetchJson("cluster"), fetchHealthReports()]);
  // This answer shows that the token is valid.
  document.querySelector("main")?.removeAttribute("hidden");
  showNodes();
}

/** Joins the jobs that the searches of several tenants found for each fault. */
function mergeFaults(searches) {
  const groups = Map.groupBy(searches.flat(), (fault) => fault.computation).values();
  return [...groups].map((faults) => ({ ...faults[0], affected_jobs: faults.flatMap(listAffectedJobs) }));
}

/** It reads the jobs' graphs, so it runs in the background, and again only after a change or an error. */
function searchFaultedJobs() {
  const shownTenants = [getElement("tenant")?.value, details.job?.tenant];
  const visibleTenants = faultCount && tenants.length > 1 ? tenants.map(({ name }) => name) : [];
  const names = ["", ...visibleTenants.filter((name) => shownTenants.includes(name))];
  const key = JSON.stringify([faultCount, names]);
  if (faultSearch?.key === key) return;
  const search = (faultSearch = { key, faults: null });
  Promise.all(names.map((tenant) => fetchJson("faults", { tenant, limit: SEARCHED_JOB_COUNT }))).then(
    (searches) => {
      search.faults = mergeFaults(searches);
      if (faultCount) accountPoller.requestRefresh();
      showJobs();
    },
    () => (search.key = null),
  );
}

async function refreshFaultsAndBill() {
  // With `limit=0`, no job's graph is searched for affected outputs.
  const faults = await fetchJson("faults", { limit: 0 });
  faultCount = faults.length;
  tenants = await fetchJson("tenants");
  searchFaultedJobs();
  showSection("faults", renderFaults(faultSearch.faults ?? faults, SEARCHED_JOB_COUNT));
  showSection("bill", renderBill(tenants, details.job));
  const createOption = (value, text) => createElement("option", { value, "data-key": value }, text);
  const options = tenants.map(({ name }) => createOption(name, name));
  showSection("tenant", [createOption("", "Own jobs, and all unfinished ones"), ...options]);
  getElement("tenant")?.toggleAttribute("hidden", tenants.length < 2);
}

async function refreshAccess() {
  const name = getElement("ref-name")?.value.trim();
  const refs = await fetchJson(name ? `refs/${encodeURIComponent(name)}/versions` : "refs").catch((error) => {
    if (error.status !== 400 && error.status !== 404) throw error;
    return [];
  });
  showSection("refs", renderRefs(refs, name ? "No ref has this name." : "No refs."));
  showSection("shares", renderShares((await fetchJson("shares")).shares));
}

async function refreshJobs() {
  const previousLink = getLink();
  page = (await jobList.loadPage()) ?? page;
  showJobs();
  if (getLink() !== previousLink) detailsPoller.requestRefresh();
}

/** Without a link in the URL, the first listed job is selected. */
function getLink() {
  return location.hash.slice(1).toLowerCase() || page?.jobs[0]?.job;
}

async function refreshDetails() {
  const suspectCount = nodes?.[0].members.filter((member) => member.is_suspect).length ?? 0;
  const loaded = await loadDetails(getLink(), faultCount + suspectCount, details, jobList);
  if (loaded.link !== getLink()) return;
  details = loaded;
  showDetails();
}

function showSignIn(message) {
  forgetToken();
  document.querySelector("main")?.remove();
  getElement("sign-out").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("error").replaceChildren(message);
}

function handleError(error) {
  // A request that starts after the token was refused must not replace that message.
  if (error.status === 401 && hasToken()) showSignIn(`Not signed in: ${error.message}.`);
}

function addListListener(id, eventType, changeList) {
  getElement(id).addEventListener(eventType, () => {
    changeList();
    listPoller.requestRefresh();
  });
}

function startDashboard() {
  getElement("sign-out").hidden = false;
  const applyFilter = () =>
    jobList.setFilter({ search: getElement("search").value.trim(), tenant: getElement("tenant").value });
  addListListener("search", "input", applyFilter);
  addListListener("tenant", "change", applyFilter);
  getElement("tenant").addEventListener("change", searchFaultedJobs);
  addListListener("newer", "click", () => jobList.selectNewerPage());
  addListListener("older", "click", () => jobList.selectOlderPage());
  getElement("ref-name").addEventListener("input", () => accessPoller.requestRefresh());
  getElement("compare").addEventListener("click", async () =>
    showSection("comparison", await loadComparison(getElement("earlier-job").value.trim(), details.job?.job)),
  );
  window.addEventListener("hashchange", () => {
    // The previous job must not pass for the linked one while that loads.
    details = { message: "Loading…" };
    showDetails();
    detailsPoller.requestRefresh();
    // The page may be too short for this until the job has loaded.
    needsScroll = true;
    scrollToJob();
  });
  // A link to the selected job changes no hash.
  document.addEventListener("click", ({ target }) => target.closest("a")?.hash === location.hash && scrollToJob());
  document.addEventListener("visibilitychange", () =>
    [readinessPoller, ...Object.values(SECTION_POLLERS)].forEach((poller) => poller.requestRefresh()),
  );
  readinessPoller.poll(async () => (await fetchResponse("ready")).text(), JOB_INTERVAL_MS, handleError);
  nodePoller.poll(refreshNodes, CLUSTER_INTERVAL_MS, handleError);
  accountPoller.poll(refreshFaultsAndBill, CLUSTER_INTERVAL_MS, handleError);
  accessPoller.poll(refreshAccess, CLUSTER_INTERVAL_MS, handleError);
  listPoller.poll(refreshJobs, JOB_INTERVAL_MS, handleError);
  detailsPoller.poll(refreshDetails, JOB_INTERVAL_MS, handleError);
  setInterval(showStaleness, STALENESS_INTERVAL_MS);
}

// Reloading discards everything that the previous token showed.
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  if (storeToken(getElement("token").value)) location.reload();
  else showSignIn("Not signed in: enter one token, or the output of “hashfold token create”.");
});
getElement("sign-out").addEventListener("click", () => {
  forgetToken();
  location.replace(location.pathname);
});

if (hasToken()) startDashboard();
else showSignIn("");
