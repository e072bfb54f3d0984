// The picture of one job's links and cores over time, from `job explain`.

import { drawing, duration, element, fill, note, someOf, styled, table } from "./elements.js";

const PHASES = { read: "Input read", sorted: "Sorted", ranges: "Ranges done", mirror: "Copies sent" };
const percent = (share) => `${Math.round(100 * share)}%`;
const moment = (seconds) => (seconds === null ? "–" : duration(seconds));

// An area is [class, function from a step to its height, from 0 to 1].
function chart({ started, planned, to_verdict: verdict, timeline }, title, areas) {
  const x = (seconds) => (100 * (seconds - started)) / (timeline.at(-1).until - started);
  const area = ([style, height]) => {
    const steps = timeline.map((step) => `V${100 - 100 * Math.min(1, height(step))}H${x(step.until)}`);
    return drawing("path", { class: style, d: `M0 100${steps.join("")}V100Z` });
  };
  const marks = [planned, verdict.seconds].filter((seconds) => seconds !== null && x(seconds) < 100);
  return [
    element("h3", {}, title),
    drawing("svg", { class: "chart", viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title },
      ...areas.map(area), ...marks.map((seconds) => drawing("path", { class: "mark", d: `M${x(seconds)} 0V100` }))),
  ];
}

function charts(explanation) {
  const { started, timeline, link_mbit: linkMbit } = explanation;
  const topMbit = Math.max(linkMbit ?? 0, ...timeline.map((step) => step.mbit), 0.001);
  const legend = [["link", "received"], ["cpu", "this program"], ["busy", "the rest of a busy core"]];
  return [
    ...chart(explanation, `A node's link, on average, up to ${Number(topMbit.toPrecision(2))} Mbit/s`, [["link", (step) => step.mbit / topMbit]]),
    ...chart(explanation, "Its cores, up to 100%", [["busy", (step) => step.busy], ["cpu", (step) => step.cpu]]),
    element("div", { className: "axis" }, styled("", duration(started)), styled("", duration(timeline.at(-1).until))),
    element("p", { className: "legend" }, ...legend.map(([style, text]) => styled("", element("i", { className: style }), text)),
      styled("", "Dashed lines are the plan and the verdict")),
  ];
}

function remarks({ to_verdict: verdict, started, unmeasured }) {
  const shares = Object.entries(verdict.shares).filter(([, share]) => share >= 0.005);
  return note([
    `It worked for ${duration(verdict.seconds - started)}.`,
    verdict.link_limit !== null && `Its bytes need ${duration(verdict.link_limit)} of the links.`,
    `Cores were busy for ${duration(verdict.core_limit)}.`,
    `Until 90% of the nodes were done: ${shares.map(([state, share]) => `${state.replaceAll("_", " ")} ${percent(share)}`).join(", ")}.`,
    unmeasured.length > 0 && `Not measured: ${someOf(unmeasured)}.`,
  ].filter(Boolean).join(" "));
}

function phases(explanation) {
  const why = ({ last_nodes: [last] }) => (last ? `${last.name}, ${last.cause}: ${last.evidence}` : "");
  const columns = [
    ["Phase", "", (phase) => PHASES[phase.phase]],
    ["Half of the nodes", "number", (phase) => moment(phase.half)],
    ["90%", "number", (phase) => moment(phase.most)],
    ["The last", "number", (phase) => moment(phase.last)],
    ["Why it was last", "wide", why],
  ];
  return explanation.phases.length > 0 ? [element("div", { className: "scroll" }, ...table(columns, explanation.phases))] : [];
}

export function showUsage(explanation) {
  if (!explanation?.timeline.length) return fill("usage");
  fill("usage", element("h2", {}, "Its links and cores over time"), ...charts(explanation), ...phases(explanation), remarks(explanation));
}
