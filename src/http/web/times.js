// The picture of where one job's time went.

import { duration, element, fill, note, someOf, styled } from "./elements.js";

const PHASES = ["queued", "listing", "sorting", "ranges"];

function remarks({ phases, limited_by: limit, stragglers, longest_wait: wait }) {
  return note([
    phases.started && `It was queued for ${duration(phases.started)}.`,
    limit && `It was mostly limited by ${limit}.`,
    wait.seconds > 0 && `Its longest wait, of ${duration(wait.seconds)}: ${wait.cause}.`,
    stragglers.length > 0 && `Stragglers: ${someOf(stragglers)}.`,
  ].filter(Boolean).join(" "));
}

// `spans` has the first and last second of each phase.
function row(name, spans, seconds) {
  const shown = PHASES.filter((phase) => spans[phase]?.[1]);
  const piece = (phase) => {
    const [begin, end] = spans[phase];
    const made = element("div", { className: phase });
    Object.assign(made.style, { left: `${(100 * begin) / seconds}%`, width: `${(100 * (end - begin)) / seconds}%` });
    return made;
  };
  const title = [name, ...shown.map((phase) => `${phase} from ${spans[phase].map(duration).join(" to ")}`)].join(", ");
  return element("div", { title }, ...shown.map(piece));
}

export function showTimes(report) {
  if (!report?.per_node.some((node) => node.phases.sorting || node.phases.ranges)) return fill("times");
  const { started, listed } = report.phases;
  const shared = { queued: [0, started], listing: [started, listed] };
  const rows = report.per_node.map((node) => row(node.name, { ...shared, ...node.phases }, report.seconds));
  fill("times", element("h2", {}, "Where its time went, with a line for each node"),
    element("div", { className: "timeline" }, ...rows),
    element("div", { className: "axis" }, styled("", "submitted"), styled("", duration(report.seconds))),
    element("p", { className: "legend" }, ...PHASES.map((phase) => styled("", element("i", { className: phase }), phase))),
    remarks(report));
}
