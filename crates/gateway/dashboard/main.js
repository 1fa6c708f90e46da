// Signs the viewer in, and polls the API. No request grows with a job's number of steps, except
// the two for a finished job's report, which are made once.

import { renderBill, renderFaults, renderJobs, renderNodes, renderTimeline } from "./views.js";

const JOB_INTERVAL_MS = 1000;
const CLUSTER_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 15000;
const LISTED_JOB_COUNT = 15;
const TOKEN_KEY = "hashfold-token";

class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function getJson(path) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw new ApiError(response.status, body.error);
  return body;
}

const shownArguments = new Map();

/** Leaves an unchanged section alone, which keeps the viewer's selection and focus. */
function showSection(id, render, ...values) {
  const key = JSON.stringify(values);
  if (shownArguments.get(id) === key) return;
  shownArguments.set(id, key);
  document.getElementById(id).replaceChildren(...render(...values));
}

const isFinished = (job) => job.state !== "pending" && job.state !== "running";

let canSeeHealth = true;
let tenants = [];
/** The selected job's timeline and, once it is finished, its usage. */
let details = { jobId: null, timeline: null, usage: null };

async function getHealthReports() {
  try {
    return canSeeHealth ? await getJson("nodes") : null;
  } catch (error) {
    if (error.status !== 403) throw error;
    canSeeHealth = false;
    return null;
  }
}

async function refreshNodes() {
  showSection("nodes", renderNodes, ...(await Promise.all([getJson("cluster"), getHealthReports()])));
}

async function refreshFaultsAndBill() {
  // With `limit=0`, no job's graph is searched for affected outputs.
  showSection("faults", renderFaults, await getJson("faults?limit=0"));
  tenants = await getJson("tenants");
  showSection("bill", renderBill, tenants, details.usage);
}

async function loadDetails(jobs, jobId) {
  if (!jobId) return { jobId, timeline: null, usage: null };
  if (jobId === details.jobId && details.usage) return details;
  const index = jobs.findIndex((job) => job.job === jobId);
  const timeline = await getJson(`jobs/${jobId}/timeline`);
  if (index < 0) {
    const status = await getJson(`jobs/${jobId}`);
    return { jobId, timeline, usage: isFinished(status) ? { procedures: [] } : null };
  }
  const page = isFinished(jobs[index]) ? await getJson(`usage?skip=${index}&limit=1`) : [];
  // A new job may have shifted the page. The next refresh then tries again.
  return { jobId, timeline, usage: page.find((usage) => usage.job === jobId) ?? null };
}

async function refreshJobs() {
  const entries = await getJson(`jobs?limit=${LISTED_JOB_COUNT}`);
  // Only a job's coordinator knows its progress.
  const jobs = await Promise.all(
    entries.map((entry) => (isFinished(entry) ? entry : getJson(`jobs/${entry.job}`))),
  );
  const jobId = location.hash.match(/^#([0-9a-f]{32})$/)?.[1] ?? jobs[0]?.job;
  showSection("jobs", renderJobs, jobs, jobId);
  details = await loadDetails(jobs, jobId);
  showSection("timeline", renderTimeline, jobId, details.timeline);
  showSection("bill", renderBill, tenants, details.usage);
}

const errorMessages = new Map();

function showError(source, message) {
  // A request that was in flight when the token was refused must not replace that message.
  if (!sessionStorage.getItem(TOKEN_KEY)) return;
  errorMessages.set(source, message);
  const messages = new Set([...errorMessages.values()].filter(Boolean));
  document.getElementById("error").textContent = [...messages].join(" ");
}

/** Calls `refresh` while the tab is visible, never twice at once, until the token is refused. */
async function pollForever(refresh, intervalMs) {
  while (sessionStorage.getItem(TOKEN_KEY)) {
    try {
      if (!document.hidden) await refresh();
      showError(refresh, "");
    } catch (error) {
      if (error.status === 401) return showSignIn(`Not signed in: ${error.message}.`);
      showError(refresh, `The page may be out of date: ${error.message}.`);
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

function showSignIn(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  document.querySelector("main")?.remove();
  document.getElementById("sign-out").hidden = true;
  document.getElementById("sign-in").hidden = false;
  document.getElementById("error").replaceChildren(message);
}

// Reloading discards everything that the previous token showed.
document.getElementById("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, document.getElementById("token").value.trim());
  location.reload();
});
document.getElementById("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.replace(location.pathname);
});

if (sessionStorage.getItem(TOKEN_KEY)) {
  document.querySelector("main").hidden = false;
  document.getElementById("sign-out").hidden = false;
  pollForever(refreshNodes, CLUSTER_INTERVAL_MS);
  pollForever(refreshFaultsAndBill, CLUSTER_INTERVAL_MS);
  pollForever(refreshJobs, JOB_INTERVAL_MS);
} else {
  showSignIn("");
}
