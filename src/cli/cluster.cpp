#include <fmt/ranges.h>

#include "base/size.h"
#include "catalog/config/topology.h"
#include "catalog/etcd/moved_members.h"
#include "catalog/founding.h"
#include "cli/arguments.h"
#include "cli/cluster_changes.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/host_list.h"
#include "cli/terminal.h"
#include "client/json.h"
#include "cluster/edit.h"
#include "cluster/layout.h"
#include "cluster/local_cluster.h"
#include "cluster/secrets.h"
#include "cluster/survey.h"

namespace prefixsort {
namespace {

constexpr int kMostLocalNodes = 8000;

uint64_t parse_memory(const std::string& text) {
  uint64_t bytes = 0;
  try {
    bytes = parse_size(text);
  } catch (const Error& error) {
    fail(Fault::kUsage, "--memory: {}", error.what());
  }
  if (bytes < kLeastNodeMemoryBytes)
    fail(Fault::kUsage, "--memory {} is too little: a node needs 64M or more", text);
  return bytes;
}

void add_settings(CLI::App& command, NodeSettings& settings) {
  command
      .add_option_function<std::string>(
          "--memory", [&settings](const std::string& text) { settings.memory_bytes = parse_memory(text); },
          "Memory for each node (default 1G, at least 64M)")
      ->type_name("SIZE");
  add_number(command, "--threads", settings.threads, decimal(1, 1024),
             "Threads for each node (default: its share of its machine's cores)");
  command
      .add_option("--input-root", settings.input_roots,
                  "Nodes read only under these folders or s3:// prefixes (default: the current folder)")
      ->type_name("DIR");
  command.add_option("--output-root", settings.output_roots, "Nodes export only under these (default: none)")
      ->type_name("DIR");
}

void bring_up(const LocalRequest& request) {
  const LocalLayout layout = lay_out_local_cluster(request);
  const ClusterFile& cluster = layout.cluster;
  const std::vector<NodeId> started = start_local_cluster(cluster);
  if (const auto bytes = layout.lower_memory_bytes) {
    edit_local_cluster(cluster.path, [&](ClusterFile& file, Secrets&) { file.memory_bytes = *bytes; });
    restart_local_nodes(cluster, started);
  }
  const size_t found_running = cluster.nodes.size() - started.size();
  tell("{} nodes are up. Their machines are only labels: all copies share one real disk.",
       cluster.nodes.size());
  spread_over_racks(cluster.path);
  if (found_running > 0)
    tell("{} were running already, with the settings that they started with.", found_running);
  tell("Set PREFIXSORT_CLUSTER to {}, or pass that with --cluster.", cluster.path.string());
}

void define_up(CLI::App& parent) {
  CLI::App* command =
      parent.add_subcommand("up", "Start a cluster on this machine, or restart what is not running");
  const auto request = std::make_shared<LocalRequest>();
  command->add_option("--dir", request->folder, "The folder for its file, data and logs")
      ->required()
      ->type_name("DIR");
  command->add_option("--nodes", request->nodes, "How many nodes")->transform(decimal(0, kMostLocalNodes));
  command->add_option("--machines", request->machines, "How many machine labels (default: one a node)")
      ->transform(decimal(0, kMostLocalNodes));
  command->add_option("--racks", request->racks, "How many rack labels to deal the machines to")
      ->transform(decimal(1, kMostLocalNodes));
  add_settings(*command, request->settings);
  command->callback([request] { bring_up(*request); });
}

void define_down(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("down", "Stop a local cluster, keeping its data");
  command->callback([load_cluster = add_cluster_option(*command)] { stop_local_cluster(load_cluster()); });
}

std::string notes_on(const Json& node, const Json& leader) {
  std::vector<std::string> notes;
  if (!node["rack"].is_null()) notes.push_back("rack " + node["rack"].get<std::string>());
  if (node["name"] == leader) notes.emplace_back("leader");
  if (node["keeper"]) notes.emplace_back(node["caught_up"] ? "keeper" : "keeper (behind)");
  if (node["drained"] || node["retired"]) notes.emplace_back(node["retired"] ? "retired" : "drained");
  if (node["disk_failed"]) notes.emplace_back("disk failed");
  if (node["disk_hangs"]) notes.emplace_back("disk hangs");
  if (node["mount_hangs"]) notes.emplace_back("a mount hangs");
  return fmt::format("{}", fmt::join(notes, ", "));
}

void print_survey(const Json& survey, bool is_explained) {
  constexpr std::string_view kRow = "{:<8} {:<8} {:<22} {:<6} {:>8} {:>10}  {}\n";
  const auto print = [&](const std::string& name, const Json& row, const std::string& stored,
                         const std::string& notes) {
    fmt::print(kRow, name, row["machine"].get<std::string>(), row["address"].get<std::string>(),
               row["state"].get<std::string>(), row["pid"].is_null() ? "-" : row["pid"].dump(), stored,
               notes);
  };
  fmt::print(kRow, "NAME", "MACHINE", "ADDRESS", "STATE", "PID", "STORED", "NOTES");
  for (const Json& node : survey["nodes"])
    print(node["name"], node, format_size(node["stored_bytes"]), notes_on(node, survey["leader"]));
  for (const Json& member : survey["etcd"])
    print("etcd", member, "-", member["waiting"] ? "runs, and waits for the other members" : "");
  for (const Json& node : survey["nodes"])
    if (!node["later_records"].is_null())
      tell(
          "{} came back with records that the cluster had gone on without, which may be of confirmed "
          "commits. They and its files are kept in {}.",
          node["name"].get<std::string>(), node["later_records"].get<std::string>());
  for (const Json& node : survey["nodes"])
    if (node["foreign_folder"])
      tell("{} of {} belongs to another catalogue: {}.", node["dir"].get<std::string>(),
           node["name"].get<std::string>(), kForeignFolderAdvice);
  if (survey["least_memory_bytes"] > survey["memory_bytes"])
    tell(
        "The tables and takedowns need a memory_bytes of at least {}, so nodes may use more than they "
        "were given. Raise it in the cluster file, run `prefixsort cluster sync`, and restart them.",
        survey["least_memory_bytes"].get<uint64_t>());
  if (survey["leader"].is_null() && !is_explained)
    tell(
        "No node leads. That takes most etcd members and most keepers to be up. If some are gone for "
        "good, run `prefixsort cluster recover --without NODES`.");
}

void define_status(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("status", "Show every node and etcd member");
  const CLI::Option* as_json = command->add_flag("--json")->description("Print JSON");
  command->callback([as_json, load_cluster = add_cluster_option(*command)] {
    ClusterFile cluster = load_cluster();
    // In this case a node that starts moves a member, which a client's copy does not show.
    if (!cluster.local && find_member_to_spread(cluster)) cluster = peek_config(cluster);
    const Json survey = survey_cluster(cluster);
    const std::optional<std::string> refusal =
        survey["leader"].is_null() ? find_refusal(cluster) : std::nullopt;
    if (refusal) tell("Nodes that are shown as down may be running: {}.", *refusal);
    const std::optional<std::string> moved =
        survey["leader"].is_null() ? explain_moved_members(cluster) : std::nullopt;
    if (moved) tell("{}.", *moved);
    warn_of_fatal_rack(cluster);
    if (as_json->count() == 0) return print_survey(survey, refusal || moved);
    fmt::print("{}\n", survey.dump(2));
  });
}

void define_init(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("init", "Write the cluster file and secrets for real hosts");
  const auto request = std::make_shared<HostsRequest>();
  command->add_option("--dir", request->folder, "The folder to write, and then copy to every host")
      ->required()
      ->type_name("DIR");
  const CLI::Option* hosts =
      command->add_option("--hosts", "Names or addresses with commas between, or a file of them")
          ->required()
          ->type_name("LIST");
  command->add_option("--port", request->first_port, "The first of five ports on each host")
      ->transform(decimal(1, 65530))
      ->capture_default_str();
  command
      ->add_option("--data-dir", request->data_folder,
                   "Where each host keeps its data (default /var/lib/prefixsort)")
      ->type_name("DIR");
  add_authority_option(*command, request->authority_key);
  add_settings(*command, request->settings);
  command->callback([request, hosts] {
    request->hosts = read_hosts(hosts->as<std::string>());
    const ClusterFile cluster = lay_out_hosts(*request);
    tell(
        "Copy {} to every host, and run on each, with its name from n0 to {}:\n"
        "  prefixsort node --cluster {} --name NAME",
        cluster.path.parent_path().string(), cluster.nodes.back().name, cluster.path.string());
    tell("Keep {} safe, and off the hosts. Only new addresses and `cluster rotate` need it.",
         find_authority_key(cluster, request->authority_key).string());
    warn_of_fatal_rack(cluster);
  });
}

const Command kCluster([](CLI::App& program) {
  CLI::App* cluster = program.add_subcommand("cluster", "Set up, inspect and stop a cluster");
  cluster->require_subcommand(1);
  for (const auto define : {define_up, define_status, define_down, define_init, define_cluster_changes})
    define(*cluster);
});

}  // namespace
}  // namespace prefixsort
