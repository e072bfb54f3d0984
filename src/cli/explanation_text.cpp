#include "cli/explanation_text.h"

#include <fmt/ranges.h>

#include "base/size.h"
#include "cli/terminal.h"

namespace prefixsort {
namespace {

using Rows = std::vector<std::vector<std::string>>;

std::string seconds(const Json& value) {
  if (value.is_null()) return "-";
  return fmt::format("{:.{}f}", value.get<double>(), value < 10 ? 2 : 1);
}
std::string percent(double share) { return fmt::format("{:.0f}%", 100 * share); }

std::string heading(const Json& job) {
  constexpr size_t kMostNamed = 8;
  std::string text = fmt::format("job {} ({}): {}", job["job"].get<std::string>(),
                                 printable(job["table"].get<std::string>()), job["state"].get<std::string>());
  if (job["mirror_state"] == "running") text += ", and its mirror is running";
  text += fmt::format("; measured by {}\n", format_count(job["measured_nodes"], "node"));
  auto names = job["unmeasured"].get<std::vector<std::string>>();
  if (names.empty()) return text;
  const std::string count = format_count(names.size(), "node");
  if (names.size() > kMostNamed) {
    names.resize(kMostNamed);
    names.emplace_back("...");
  }
  return text + fmt::format("{} did not answer, or restarted since: {}\n", count, fmt::join(names, ", "));
}

std::string summary(const Json& job) {
  std::vector<Json> stretches = {job["to_verdict"]};
  Rows rows = {{"", job["state"] == "committed" ? "TO COMMIT" : "THE JOB"}};
  if (!job["to_mirror"].is_null()) {
    stretches.push_back(job["to_mirror"]);
    rows[0].emplace_back("WITH THE MIRROR");
  }
  const auto add = [&](const std::string& title, const auto& cell) {
    rows.push_back({title});
    for (const Json& stretch : stretches) rows.back().push_back(cell(stretch));
  };
  const auto add_limit = [&](const std::string& title, const char* field) {
    add(title, [&](const Json& stretch) { return seconds(stretch[field]); });
    add("  times that", [&](const Json& stretch) {
      const double worked = stretch["seconds"].get<double>() - job["started"].get<double>();
      return stretch[field] > 0.005 ? fmt::format("{:.2f}", worked / stretch[field].get<double>()) : "-";
    });
  };
  add("Seconds from submission", [](const Json& stretch) { return seconds(stretch["seconds"]); });
  add("  before it started", [&](const Json&) { return seconds(job["started"]); });
  add("Sent by a node, on average", [](const Json& stretch) { return format_size(stretch["bytes_a_node"]); });
  add_limit(job["link_mbit"].is_null()
                ? "The links' limit: give --link-mbit"
                : fmt::format("The links' limit: that at {:.0f} Mbit/s", job["link_mbit"].get<double>()),
            "link_limit");
  if (job["measured_nodes"] == 0) return format_columns("<>>", rows);
  add_limit("The cores' limit: their mean busy time", "core_limit");
  add("A median node's CPU seconds",
      [](const Json& one) { return seconds(one["median_node"]["cpu_seconds"]); });
  for (const char* verb : {"read", "written"}) {
    add(fmt::format("  {} on its disks", verb),
        [&](const Json& one) { return format_size(one["median_node"][fmt::format("disk_{}_bytes", verb)]); });
  }
  add("Until 90% of the nodes were done, at", [](const Json& one) { return seconds(one["shares_until"]); });
  for (const auto& [field, title] : {std::pair{"computing", "  computing"},
                                     {"sending", "  sending"},
                                     {"both", "  both"},
                                     {"on_disk", "  on disk"},
                                     {"waiting_for_start", "  waiting for the input's listing"},
                                     {"waiting_for_plan", "  waiting for the plan"},
                                     {"waiting_for_others", "  waiting for other nodes"}}) {
    add(title, [field = field](const Json& stretch) { return percent(stretch["shares"][field]); });
  }
  return format_columns("<>>", rows);
}

std::string phases(const Json& job) {
  const std::map<std::string, std::string> titles = {
      {"read", "Input read"}, {"sorted", "Sorted"}, {"ranges", "Ranges done"}, {"mirror", "Copies sent"}};
  Rows rows = {{"PHASE", "NODES", "HALF", "90%", "LAST"}};
  Rows reasons = {{"LAST IN", "NODE", "AT", "WHY"}};
  for (const Json& phase : job["phases"]) {
    const std::string& title = titles.at(phase["phase"]);
    rows.push_back({title, format_count(phase["nodes"]), seconds(phase["half"]), seconds(phase["most"]),
                    seconds(phase["last"])});
    if (phase["phase"] == "read") rows.push_back({"The plan is out", "", "", "", seconds(job["planned"])});
    for (const Json& node : phase["last_nodes"]) {
      reasons.push_back({title, node["name"], seconds(node["seconds"]),
                         node["cause"].get<std::string>() + ": " + node["evidence"].get<std::string>()});
    }
  }
  return (rows.size() > 1 ? "\n" + format_columns("<>>>>", rows) : "") +
         (reasons.size() > 1 ? "\n" + format_columns("<<><", reasons) : "");
}

// Neighbouring steps are joined until they fit a terminal.
std::string timeline(const Json& job) {
  constexpr size_t kMostColumns = 14;
  const Json& steps = job["timeline"];
  if (steps.size() < 2) return "";
  Rows rows = {
      {"UNTIL SECOND"}, {"Mbit/s a node"}, {"Cores busy"}, {"  with this program"}, {"In disk calls"}};
  const size_t joined = (steps.size() + kMostColumns - 1) / kMostColumns;
  const auto edge = [&](size_t step) {
    return (step == 0 ? job["started"] : steps[step - 1]["until"]).get<double>();
  };
  for (size_t first = 0; first < steps.size(); first += joined) {
    const size_t end = std::min(first + joined, steps.size());
    const auto mean = [&](const char* field) {
      double sum = 0;
      for (size_t step = first; step < end; ++step)
        sum += steps[step][field].get<double>() * (edge(step + 1) - edge(step));
      return sum / (edge(end) - edge(first));
    };
    rows[0].push_back(fmt::format("{:.{}f}", edge(end), edge(steps.size()) < 30 ? 1 : 0));
    rows[1].push_back(fmt::format("{:.0f}", mean("mbit")));
    rows[2].push_back(percent(mean("busy")));
    rows[3].push_back(percent(mean("cpu")));
    rows[4].push_back(percent(mean("disk")));
  }
  return "\n" + format_columns("<" + std::string(kMostColumns, '>'), rows);
}

}  // namespace

std::string explanation_text(const Json& explanation) {
  return heading(explanation) + "\n" + summary(explanation) + phases(explanation) + timeline(explanation);
}

}  // namespace prefixsort
