// Turns the tenant's refs and shares into the contents of their sections.

import { createElement, createNote, createNumberColumn, createTable, createTextColumn, formatBytes } from "./elements.js";

const MAX_ROW_COUNT = 100;

function formatTime(milliseconds) {
  return new Date(milliseconds).toLocaleString();
}

export function renderRefs(refs, emptyText) {
  if (!refs.length) return [createNote(emptyText)];
  const columns = [
    createTextColumn("Name", (ref) => ref.name),
    createNumberColumn("Version", "version"),
    createTextColumn("Created", (ref) => formatTime(ref.created_at_ms)),
    createNumberColumn("Size", "size", formatBytes),
    createTextColumn("Hash", (ref) => createElement("code", {}, ref.hash)),
  ];
  return createTable(columns, refs, MAX_ROW_COUNT, (ref) => `${ref.name}@${ref.version}`);
}

export function renderShares(shares) {
  if (!shares.length) return [createNote("No job is shared.")];
  const columns = [
    createTextColumn("Job", ({ job }) => createElement("a", { href: `#${job}` }, createElement("code", {}, job))),
    createTextColumn("Label", (share) => createElement("bdi", {}, share.label ?? "")),
    createTextColumn("Owner", (share) => share.owner),
    createTextColumn("Recipient", (share) => share.recipient),
    createTextColumn("Expires", (share) => (share.expires_at_ms === null ? "never" : formatTime(share.expires_at_ms))),
  ];
  return createTable(columns, shares, MAX_ROW_COUNT, (share) => `${share.job} ${share.recipient}`);
}
