// The list of jobs, and the picture of where one job's bytes went.

import { count, duration, element, fill, note, plural, size, someOf, styled, table } from "./elements.js";

const KINDS = ["sort", "replication", "mirror", "load", "upkeep"];
const ENDED_JOBS_SHOWN = 8;
const STATE_STYLES = { committed: "good", failed: "bad", cancelled: "warn" };

export const hasEnded = (job) => job.state in STATE_STYLES;

function detail(job) {
  if (job.error) return job.error;
  if (job.state === "committed") return job.mirror_state === "none" ? "" : `mirror ${job.mirror_state}`;
  if (hasEnded(job) || job.total === 0) return job.phase;
  const percent = Math.floor((100 * job.done) / job.total);
  const notes = [
    `${job.phase} ${percent}%`,
    job.waiting_for && !job.phase.startsWith("waiting") && `waiting for ${job.waiting_for}`,
    job.limited_by && `limited by ${job.limited_by}`,
  ];
  return styled("", element("progress", { max: job.total, value: job.done }), notes.filter(Boolean).join(", "));
}

export function showJobs(jobs) {
  const newestFirst = [...jobs].reverse();
  const active = newestFirst.filter((job) => !hasEnded(job));
  const columns = [
    ["Job", "", (job) => element("a", { href: `#${job.job}` }, job.job)],
    ["Table", "name", (job) => job.table || "–"],
    ["Version", "number", (job) => String(job.version ?? "–")],
    ["State", "", (job) => styled(STATE_STYLES[job.state] ?? "", job.state)],
    ["Submitted", "", (job) => new Date(job.submitted_unix_ms).toLocaleString()],
    ["Time", "number", (job) => duration(job.seconds)],
    ["Progress", "wide", detail],
  ];
  fill("jobs", ...table(columns, [...active, ...newestFirst.filter(hasEnded)], active.length + ENDED_JOBS_SHOWN));
}

function stack(bytes, fullBytes, dimension) {
  return ["input", ...KINDS]
    .filter((kind) => bytes[kind] > 0)
    .map((kind) => {
      const piece = element("div", { className: kind });
      piece.style[dimension] = `${(100 * bytes[kind]) / fullBytes}%`;
      return piece;
    });
}

function totals(report) {
  const fullBytes = Math.max(report.input_bytes, report.total_bytes);
  const share = report.input_bytes > 0 ? `, ${(report.total_bytes / report.input_bytes).toFixed(2)} × the input` : "";
  const bar = (label, bytes, text) =>
    [styled("", label), element("div", { className: "bar" }, ...stack(bytes, fullBytes, "width")), styled("", text)];
  return element("div", { className: "bars" },
    ...bar("Input", { input: report.input_bytes }, size(report.input_bytes)),
    ...bar("On the wire", report.bytes, size(report.total_bytes) + share));
}

function legend(report) {
  const entry = (kind) => styled("", element("i", { className: kind }), `${kind} ${size(report.bytes[kind])}`);
  return element("p", { className: "legend" }, ...KINDS.map(entry));
}

function perNode(nodes) {
  if (nodes.length === 0) return [];
  const most = nodes.reduce((a, b) => (b.sent > a.sent ? b : a));
  const column = (node) =>
    element("div", { title: `${node.name} sent ${size(node.sent)} and received ${size(node.received)}` },
      ...stack(node.bytes, most.sent, "height"));
  return [
    element("h3", {}, `Sent by each node; the most is ${size(most.sent)}, by ${most.name}`),
    element("div", { className: nodes.length <= 100 ? "columns few" : "columns" }, ...nodes.map(column)),
    element("div", { className: "axis" }, styled("", nodes[0].name), styled("", nodes.at(-1).name)),
  ];
}

// Only the input's size is known of what a first night would have sent, so the saving is stated against that.
function changes({ base_version: base, changed, changed_exact: exact, files_reused: reused, input_bytes: inputBytes, total_bytes: sentBytes }) {
  if (!base || !changed) return [];
  const lines = [`Built on version ${base}: ${exact === false ? "at most " : ""}${plural(changed.added, "key")} added and ${count(changed.removed)} removed.`];
  if (reused > 0) lines.push(`${plural(reused, "file")} needed no sorting.`);
  if (sentBytes >= inputBytes) return lines;
  const percent = Math.floor((1000 * (inputBytes - sentBytes)) / inputBytes) / 10;
  return [...lines, `That took ${size(sentBytes)} on the wire, ${percent}% less than the input's ${size(inputBytes)}.`];
}

function remarks(report) {
  const lines = [];
  if (report.state === "committed") {
    lines.push(`${plural(report.keys, "key")} in ${plural(report.parts, "part")}, as version ${report.version || 1}.`,
      ...changes(report),
      `Their distinguishing prefixes add up to D = ${size(report.distinguishing_prefix_sum)}.`,
      `Sorting sent ${size(report.bytes.sort)}, and its bound is ${size(report.sort_bound)}.`);
  }
  if (!report.crash_free) lines.push("A node was lost, so the bound does not apply.");
  if (report.unknown.length > 0) lines.push(`Some bytes of ${someOf(report.unknown)} are unknown.`);
  if (report.races > 0) lines.push(`Slow ranges were raced ${count(report.races)} times.`);
  return note(lines.join(" "));
}

export function showBytes(report) {
  if (!report) return fill("bytes");
  fill("bytes", element("h2", {}, `Where the bytes went: ${report.table} (job ${report.job}, ${report.state})`),
    totals(report), legend(report), remarks(report), ...perNode(report.per_node));
}
