// A map with one square for each node, and a list of those that matter most.

import { count, element, fill, size, styled, sum, table } from "./elements.js";

const NODES_SHOWN = 16;
const IDLE_BYTES_PER_SECOND = 4096;
// Counters arrive with heartbeats, so rates are taken over several refreshes.
const SAMPLES_KEPT = 4;

const filter = document.getElementById("node-filter");
const map = document.getElementById("node-map");
let samples = [];
let nodes = [];

function withRates(fresh) {
  const now = performance.now() / 1000;
  samples = [...samples, { time: now, nodes: fresh }].slice(-SAMPLES_KEPT);
  const oldest = samples[0];
  const rate = (id, read) =>
    oldest.time < now && oldest.nodes[id] ? Math.max(0, read(fresh[id]) - read(oldest.nodes[id])) / (now - oldest.time) : 0;
  return fresh.map((node, id) => ({
    ...node,
    sendRate: rate(id, (each) => sum(Object.values(each.sent))),
    receiveRate: rate(id, (each) => each.received),
    cores: rate(id, (each) => each.cpu_seconds),
  }));
}

const isOut = (node) => node.disk_failed || (!node.up && !node.drained);

function state(node) {
  if (!node.up) return node.drained ? "drained" : styled("bad", "down");
  if (node.disk_failed) return styled("bad", "disk failed");
  if (node.slow) return styled("warn", "straggler");
  const roles = [node.leads && "leader", node.drained && "drained", node.waiting_on && `waits for ${node.waiting_on}`];
  return ["up", ...roles.filter(Boolean)].join(", ");
}

function square(node, topRate) {
  const made = element("i", { title: `${node.name} on ${node.machine}`, className: "idle" });
  made.dataset.name = node.name;
  if (isOut(node)) {
    Object.assign(made, { className: "down", textContent: "×" });
  } else if (node.slow) {
    Object.assign(made, { className: "slow", textContent: "!" });
  } else if (node.up && (node.tasks > 0 || node.sendRate > IDLE_BYTES_PER_SECOND)) {
    made.className = "busy";
    made.style.opacity = (0.3 + (0.7 * node.sendRate) / Math.max(topRate, IDLE_BYTES_PER_SECOND)).toFixed(1);
  }
  return made;
}

function showList() {
  const wanted = filter.value.trim();
  const exact = nodes.filter((node) => node.name === wanted || node.machine === wanted);
  const found = exact.length > 0 ? exact : nodes.filter((node) => `${node.name} ${node.machine}`.includes(wanted));
  const urgency = (node) => (isOut(node) ? 3 : node.slow ? 2 : Number(node.leads));
  if (found.length > NODES_SHOWN) found.sort((a, b) => urgency(b) - urgency(a));
  const live = (read) => (node) => (node.up ? read(node) : "–");
  const columns = [
    ["Node", "name", (node) => node.name],
    ["Machine", "name", (node) => node.machine],
    ["State", "", state],
    ["Tasks", "number", live((node) => count(node.tasks))],
    ["Input sorted", "number", live((node) => size(node.input_bytes))],
    ["Sending", "number", live((node) => `${size(node.sendRate)}/s`)],
    ["Receiving", "number", live((node) => `${size(node.receiveRate)}/s`)],
    ["Sent in all", "number", live((node) => size(sum(Object.values(node.sent))))],
    ["Cores", "number", live((node) => node.cores.toFixed(1))],
    ["Memory", "number", live((node) => size(node.memory_bytes))],
    ["Stored", "number", (node) => size(node.stored_bytes)],
  ];
  fill("nodes", ...table(columns, found, NODES_SHOWN));
}

// Returns the bytes that all nodes send each second.
export function showNodes(cluster, stragglers) {
  nodes = withRates(cluster.nodes).map((node) => ({
    ...node,
    slow: stragglers.includes(node.name),
    leads: node.name === cluster.leader,
  }));
  const rates = nodes.map((node) => node.sendRate);
  const topRate = Math.max(...rates);
  map.className = nodes.length <= 100 ? "few" : "";
  fill("node-map", ...nodes.map((node) => square(node, topRate)));
  showList();
  return sum(rates);
}

filter.addEventListener("input", showList);
map.addEventListener("click", (event) => {
  filter.value = event.target.dataset.name ?? "";
  showList();
});
