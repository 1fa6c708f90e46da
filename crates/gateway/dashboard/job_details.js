// Loads the job that a link names. Only a finished job's summary and timeline grow with its number
// of steps, so they are requested again only if its status or `doubtCount` has changed.

import { fetchJson } from "./api.js";
import { isFinished } from "./job_views.js";

const ID_LENGTH = 32;

/** Returns the ID of the one job that starts with `link`, or else a message. */
async function resolveLink(link, jobList) {
  if (!/^[0-9a-f]{1,32}$/.test(link)) return { message: `“${link}” is not a job ID.` };
  const ids = link.length === ID_LENGTH ? [link] : await jobList.findJobIds(link);
  if (ids.length === 1) return { id: ids[0] };
  return { message: `${ids.length ? "Several job IDs start" : "No job ID starts"} with ${link}.` };
}

/** Running the graph again can confirm an output without changing the job's status. */
function isSettled(job) {
  return isFinished(job) && !job.failures.some(({ status }) => status === "unconfirmed");
}

/** `previous` is an earlier result. `doubtCount` counts the faults and suspects, which can change outputs. */
export async function loadDetails(link, doubtCount, previous, jobList) {
  if (!link) return { link, message: "No job is selected." };
  const known = previous.link === link ? previous : {};
  const { id, message } = known.job ? { id: known.job.job } : await resolveLink(link, jobList);
  if (!id) return { link, message };

  const status = await fetchJson(`jobs/${id}`).catch((error) => {
    if (error.status !== 404) throw error;
  });
  if (!status) return { link, message: `Job ${id} was not found.` };
  const version = JSON.stringify([status, doubtCount]);
  if (known.isFinal && known.version === version) return known;
  try {
    const [job, timeline] = await Promise.all([
      fetchJson(`jobs/${id}/summary`),
      fetchJson(`jobs/${id}/timeline`),
    ]);
    // While a job has no coordinator, its timeline is empty.
    const newestTimeline = timeline.duration_us ? timeline : known.timeline;
    return { link, job, timeline: newestTimeline, isFinal: isSettled(job), version };
  } catch (error) {
    // The status is in the control log, so it outlasts a report that was released or lost.
    if (!error.status || error.status === 401) throw error;
    const message = `The job's report is unavailable: ${error.message}.`;
    return { link, job: status, message, isFinal: error.status < 500, version };
  }
}
