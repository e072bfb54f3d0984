// Logs in, and refreshes the page from the API. The token travels in a header, never in a cookie or a URL.

import { count, element, fill, plural, size, someOf, styled, table } from "./elements.js";
import { hasEnded, showBytes, showJobs } from "./jobs.js";
import { showNodes } from "./nodes.js";
import { showTimes } from "./times.js";
import { showUsage } from "./usage.js";

const REFRESH_MS = 2000;
const ROUNDS_PER_REPORT = 5;
const TABLES_SHOWN = 100;

const byId = (id) => document.getElementById(id);
const main = document.querySelector("main");
let timer;
let round = 0;
let report;
let explanation;

class Refused extends Error {}

async function get(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(15000) });
  if (response.status === 401) throw new Refused("That is not this cluster's token.");
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

function copies(stored) {
  if (stored.unreadable > 0) return styled("bad", "unreadable");
  if (stored.at_risk > 0) return styled("warn", "at risk");
  return stored.mirrored === false ? "spread" : styled("good", "mirrored");
}

function showTables(stored) {
  const urgentFirst = [...stored].sort((a, b) => b.unreadable - a.unreadable || b.at_risk - a.at_risk);
  const columns = [
    ["Name", "name", (each) => each.name],
    ["Kind", "", (each) => each.kind],
    ["Copies", "", copies],
    ["Keys", "number", (each) => count(each.keys)],
    ["Bytes", "number", (each) => size(each.bytes)],
    ["On disk", "number", (each) => size(each.stored_bytes)],
    ["Version", "number", (each) => String(each.version ?? "–")],
    ["Parts", "number", (each) => (each.kind === "table" ? count(each.parts) : "–")],
    ["Committed", "", (each) => new Date(each.committed_unix_ms).toLocaleString()],
  ];
  fill("tables", ...table(columns, urgentFirst, TABLES_SHOWN));
}

function showAlerts(cluster, stragglers, stored) {
  const names = (list, test) => list.filter(test).map((each) => each.name);
  const withOthers = (each) => (each.other_versions ?? []).map((other) => ({ ...other, name: `${each.name}@${other.version}` }));
  const kept = [...stored, ...stored.flatMap(withOthers)];
  const alerts = [
    ["bad", "Unreadable", names(kept, (each) => each.unreadable > 0)],
    ["warn", "Would not survive one more lost machine", names(kept, (each) => each.at_risk > 0)],
    ["bad", "Down", names(cluster.nodes, (node) => !node.up && !node.drained)],
    ["bad", "Disk failed", names(cluster.nodes, (node) => node.disk_failed)],
    ["warn", "Stragglers", stragglers],
  ].filter(([, , list]) => list.length > 0);
  fill("alerts", ...alerts.map(([style, title, list]) => element("li", {}, styled(style, `${title}: `), someOf(list))));
}

function show(cluster, jobs, { tables, datasets }) {
  const stragglers = [...new Set(jobs.flatMap((job) => job.stragglers))];
  const stored = [
    ...tables.map((each) => ({ ...each, kind: "table" })),
    ...datasets.map((each) => ({ ...each, kind: "dataset" })),
  ];
  const rate = showNodes(cluster, stragglers);
  showAlerts(cluster, stragglers, stored);
  showJobs(jobs);
  showBytes(report);
  showTimes(report);
  showUsage(explanation?.job === report?.job ? explanation : undefined);
  showTables(stored);
  const up = cluster.nodes.filter((node) => node.up).length;
  fill("headline", `${count(up)} of ${plural(cluster.nodes.length, "node")} up, led by ${cluster.leader}; ` +
    `${size(rate)}/s between them`);
}

// While its counters still move, a report is a question to every node, so it is refreshed seldom.
async function reportFor(jobs) {
  const job = jobs.find((each) => `#${each.job}` === location.hash) ?? jobs.findLast((each) => each.state === "committed" && each.table);
  if (!job) return undefined;
  const current = ["job", "state", "mirror_state"].every((field) => report?.[field] === job[field]);
  const moving = !hasEnded(job) || job.mirror_state === "running";
  return current && !(moving && round % ROUNDS_PER_REPORT === 0) ? report : get(`v1/jobs/${job.job}/report`);
}

// It too is a question to every node. One that is silent delays it by seconds, so the page does not wait.
async function explain(explained) {
  const fetched = await get(`v1/jobs/${explained.job}/explain`).catch(() => undefined);
  if (explained.job === report?.job) showUsage((explanation = fetched));
}

function showFrame(trouble) {
  const loggedIn = sessionStorage.getItem("token") !== null;
  byId("log-in").hidden = loggedIn;
  byId("log-out").hidden = byId("headline").hidden = main.hidden = !loggedIn;
  byId("trouble").hidden = !trouble;
  main.className = trouble ? "stale" : "";
  fill("trouble", trouble ?? "");
}

async function refresh() {
  clearTimeout(timer);
  const thisRound = ++round;
  if (sessionStorage.getItem("token") === null) return showFrame();
  try {
    const [cluster, { jobs }, stored] = await Promise.all(["v1/cluster", "v1/jobs", "v1/tables"].map(get));
    const fetched = await reportFor(jobs);
    if (thisRound !== round) return;
    if (fetched && (fetched !== report || (!explanation && round % ROUNDS_PER_REPORT === 0))) explain(fetched);
    report = fetched;
    show(cluster, jobs, stored);
    showFrame();
  } catch (error) {
    if (thisRound !== round) return;
    if (error instanceof Refused) {
      sessionStorage.removeItem("token");
      return showFrame(error.message);
    }
    showFrame(`Out of date, and trying again: ${error.message}`);
  }
  timer = setTimeout(refresh, REFRESH_MS);
}

byId("log-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  byId("token").value = "";
  refresh();
});
byId("log-out").addEventListener("click", () => {
  sessionStorage.removeItem("token");
  refresh();
});
window.addEventListener("hashchange", refresh);
refresh();
