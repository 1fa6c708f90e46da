// Shows how the selected job's outputs differ from those of an earlier job.

import { fetchJson } from "./api.js";
import { createElement, createNote, createTable, createTextColumn, formatQuantity } from "./elements.js";

const MAX_ROW_COUNT = 100;

function describeValues({ values }) {
  if (!values) return "";
  const count = `${values.is_complete ? "" : "in the compared part, "}${formatQuantity(values.changed_count, "value")}`;
  const magnitude =
    values.changed_count > values.nan_change_count ? `, by up to ${values.max_difference.toPrecision(3)}` : "";
  const nanChanges = values.nan_change_count > 0 ? [`${values.nan_change_count} NaN in one job`] : [];
  const ranges = values.ranges.map(({ dimension, first, last }) => `${dimension} from ${first} to ${last}`);
  const [first, second] = values.shapes.map((shape) => shape.join(" × "));
  const shapes = first === second ? [] : [`the shape ${first} became ${second}`];
  return [count + magnitude, ...nanChanges, ...ranges, ...shapes].join("; ");
}

export async function loadComparison(earlierId, selectedId) {
  if (!/^[0-9a-f]{32}$/i.test(earlierId) || !selectedId) {
    return [createNote("Select a job, and enter the whole ID of an earlier one.")];
  }
  try {
    const outputs = await fetchJson(`jobs/${earlierId}/comparison/${selectedId}`);
    const columns = [
      createTextColumn("Output", (output) => createElement("bdi", {}, output.name)),
      createTextColumn("Change", (output) => output.change),
      createTextColumn("Values", describeValues),
      createTextColumn("Because of", (output) => output.causes.join("; ")),
    ];
    const changesFirst = outputs.toSorted((a, b) => (a.change === "equal") - (b.change === "equal"));
    return [createNote(`From job ${earlierId} to job ${selectedId}:`), ...createTable(columns, changesFirst, MAX_ROW_COUNT)];
  } catch (error) {
    return [createElement("p", { class: "warning" }, `The jobs cannot be compared: ${error.message}.`)];
  }
}
