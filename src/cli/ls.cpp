#include "base/duration.h"
#include "base/size.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/status.h"
#include "client/tables.h"
#include "client/versions.h"

namespace prefixsort {
namespace {

using Rows = std::vector<std::vector<std::string>>;

struct LsOptions {
  std::optional<std::string> table;
  bool json = false;
};

std::string describe_copies(const Json& stored) {
  if (stored["unreadable"] > 0) return "UNREADABLE";
  if (stored["at_risk"] > 0) return "AT RISK";
  std::string state = stored.value("mirrored", true) ? "mirrored" : "spread";
  if (stored["rack_safe"].is_null()) return state;
  return state + (stored["rack_safe"].get<bool>() ? ", rack-safe" : ", not rack-safe");
}

std::string describe_all_copies(const Json& stored) {
  std::string state = describe_copies(stored);
  for (const Json& other : stored.value("other_versions", Json::array())) {
    if (other["at_risk"] > 0)
      state += fmt::format("; version {} {}", other["version"].dump(), describe_copies(other));
  }
  return state;
}

std::string format_tables(const Json& list) {
  Rows rows = {{"NAME", "KIND", "VERSION", "KEYS", "BYTES", "PARTS", "COPIES", "COMMITTED"}};
  for (const std::string kind : {"table", "dataset"}) {
    for (const Json& stored : list[kind + "s"]) {
      rows.push_back({stored["name"], kind, stored.contains("version") ? stored["version"].dump() : "-",
                      format_count(stored["keys"]), format_size(stored["bytes"]),
                      stored.contains("parts") ? format_count(stored["parts"]) : "-",
                      describe_all_copies(stored), format_time(stored["committed_unix_ms"])});
    }
  }
  return format_columns("<<>>>><<", rows);
}

std::string format_parts(const Json& table) {
  Rows rows = {{"PART", "KEYS", "BYTES", "MACHINES", "MIRRORED", ""}};
  for (const Json& part : table["parts"]) {
    const auto machines = part["machines"].get<std::vector<std::string>>();
    rows.push_back({part["part"].dump(), format_count(part["keys"]), format_size(part["bytes"]),
                    machines.empty() ? "-" : fmt::to_string(fmt::join(machines, ",")),
                    part["mirrored"].get<bool>() ? "yes" : "no",
                    part["at_risk"].get<bool>() ? "AT RISK" : ""});
  }
  return format_columns(">>><<<", rows);
}

void await_true_counts(ClusterClient& client) {
  for (const NodeId node : call_the_roll(client))
    tell("{} does not answer, but the leader still waits for it and counts its copies.",
         client.node_name(node));
}

void list(ClusterClient& client, const LsOptions& options) {
  await_true_counts(client);
  if (!options.table) {
    const Json json = tables_json(list_tables(client));
    write_to_output(options.json ? to_text(json) : format_tables(json));
    if (options.json || (json["tables"].empty() && json["datasets"].empty())) return;
    // Scripts take each line of the output for a table.
    const int64_t age_ms = 1000 * json["oldest_check_age_seconds"].get<int64_t>();
    return tell("The oldest check of a stored file was {} ago.", format_duration(age_ms));
  }
  OpenTable table(client, *options.table, KeyBounds{}, std::nullopt, {}, OpenTable::Purpose::kInspect);
  const Json json = parts_json(table);
  write_to_output(options.json ? to_text(json) : format_parts(json));
}

std::string format_versions(const Json& list) {
  Rows rows = {{"VERSION", "KEYS", "BYTES", "PARTS", "COPIES", "COMMITTED", "JOB", ""}};
  for (const Json& version : list["versions"]) {
    rows.push_back({version["version"].dump(), format_count(version["keys"]), format_size(version["bytes"]),
                    format_count(version["parts"]), describe_copies(version),
                    format_time(version["committed_unix_ms"]), version["job"],
                    version["current"].get<bool>() ? "current" : ""});
  }
  return format_columns(">>>><<<<", rows);
}

void define_versions(CLI::App& program) {
  auto options = std::make_shared<LsOptions>();
  CLI::App& command =
      *program.add_subcommand("versions", "List a table's kept versions, which read as TABLE@N");
  command.add_option("table", options->table, "The table")->required()->type_name("TABLE");
  command.add_flag("--json", options->json, "Print JSON");
  run_with_client(command, [options](ClusterClient& client) {
    await_true_counts(client);
    const Json json = versions_json(list_versions(client, options->table.value_or("")));
    write_to_output(options->json ? to_text(json) : format_versions(json));
  });
}

void define_ls(CLI::App& program) {
  auto options = std::make_shared<LsOptions>();
  CLI::App& command = *program.add_subcommand("ls", "List the tables and datasets, or one table's parts");
  command.add_option("table", options->table, "The table whose parts to list")->type_name("TABLE");
  command.add_flag("--json", options->json, "Print JSON");
  run_with_client(command, [options](ClusterClient& client) { list(client, *options); });
}

const Command ls_command(define_ls);
const Command versions_command(define_versions);

}  // namespace
}  // namespace prefixsort
