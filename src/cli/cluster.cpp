#include <fmt/ranges.h>

#include "base/size.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/host_list.h"
#include "client/status.h"
#include "cluster/drain.h"
#include "cluster/keeper_calls.h"
#include "cluster/layout.h"
#include "cluster/local_cluster.h"
#include "cluster/local_files.h"
#include "cluster/survey.h"

namespace prefixsort {
namespace {

using Json = nlohmann::ordered_json;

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

void add_settings(CLI::App& command, NodeSettings& settings, const std::string& default_threads) {
  command
      .add_option_function<std::string>(
          "--memory", [&settings](const std::string& text) { settings.memory_bytes = parse_memory(text); },
          "Memory for each node (default 1G, at least 64M)")
      ->type_name("SIZE");
  command
      .add_option("--threads", settings.threads, "Threads for each node (default: " + default_threads + ")")
      ->check(CLI::Range(1, 1024));
  command
      .add_option("--input-root", settings.input_roots,
                  "Nodes read only under these (default: the current folder)")
      ->type_name("DIR");
}

void bring_up(const LocalRequest& request) {
  const ClusterFile cluster = lay_out_local_cluster(request);
  const size_t found_running = start_local_cluster(cluster);
  fmt::print(stderr, "{} nodes are up. Their machines are only labels: all copies share one real disk.\n",
             cluster.nodes.size());
  if (found_running > 0)
    fmt::print(stderr, "{} were running already, with the settings that they started with.\n", found_running);
  fmt::print(stderr, "Set PREFIXSORT_CLUSTER to {}, or pass that with --cluster.\n", cluster.path.string());
}

void define_up(CLI::App& parent) {
  CLI::App* command =
      parent.add_subcommand("up", "Start a cluster on this machine, or restart what is not running");
  const auto request = std::make_shared<LocalRequest>();
  command->add_option("--dir", request->folder, "The folder for its file, data and logs")
      ->required()
      ->type_name("DIR");
  command->add_option("--nodes", request->nodes, "How many nodes")->check(CLI::Range(0, kMostLocalNodes));
  command->add_option("--machines", request->machines, "How many machine labels (default: one a node)")
      ->check(CLI::Range(0, kMostLocalNodes));
  add_settings(*command, request->settings, "a share of the cores");
  command->callback([request] { bring_up(*request); });
}

void define_down(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("down", "Stop a local cluster, keeping its data");
  command->callback([load_cluster = add_cluster_option(*command)] { stop_local_cluster(load_cluster()); });
}

std::string notes_on(const Json& node, const Json& leader) {
  std::vector<std::string_view> notes;
  if (node["name"] == leader) notes.emplace_back("leader");
  if (node["keeper"]) notes.emplace_back(node["caught_up"] ? "keeper" : "keeper (behind)");
  if (node["drained"]) notes.emplace_back("drained");
  return fmt::format("{}", fmt::join(notes, ", "));
}

void print_survey(const Json& survey) {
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
  for (const Json& member : survey["etcd"]) print("etcd", member, "-", "");
  if (survey["leader"].is_null())
    fmt::print(stderr, "No node leads. That takes most etcd members and most keepers to be up.\n");
}

void define_status(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("status", "Show every node and etcd member");
  const CLI::Option* as_json = command->add_flag("--json")->description("Print JSON");
  command->callback([as_json, load_cluster = add_cluster_option(*command)] {
    const Json survey = survey_cluster(load_cluster());
    if (as_json->count() == 0) return print_survey(survey);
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
      command->add_option("--hosts", "Names or addresses with commas between, or a file of them")->required();
  command->add_option("--port", request->first_port, "The first of five ports on each host")
      ->check(CLI::Range(1, 65530))
      ->capture_default_str();
  command
      ->add_option("--data-dir", request->data_folder,
                   "Where each host keeps its data (default /var/lib/prefixsort)")
      ->type_name("DIR");
  add_settings(*command, request->settings, "this machine's cores");
  command->callback([request, hosts] {
    request->hosts = read_hosts(hosts->as<std::string>());
    const ClusterFile cluster = lay_out_hosts(*request);
    fmt::print(stderr,
               "Copy {} to every host, and run on each, with its name from n0 to {}:\n"
               "  prefixsort node --cluster {} --name NAME\n",
               cluster.path.parent_path().string(), cluster.nodes.back().name, cluster.path.string());
  });
}

// Reads the file again under its lock, so that two edits cannot lose one another.
ClusterFile edit(const Path& path, const std::function<void(ClusterFile&)>& change) {
  const File lock = lock_folder(path.parent_path());
  ClusterFile cluster = ClusterFile::load(path);
  change(cluster);
  return cluster;
}

void define_add(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("add", "Append a node on another host to the cluster file");
  const auto host = std::make_shared<std::string>();
  command->add_option("host", *host, "Its name or address")->required();
  command->callback([host, load_cluster = add_cluster_option(*command)] {
    const ClusterFile cluster = edit(load_cluster().path, [&](ClusterFile& file) { add_host(file, *host); });
    fmt::print(stderr, "Copy {} to every host, and run on {}:\n  prefixsort node --cluster {} --name {}\n",
               cluster.path.parent_path().string(), *host, cluster.path.string(), cluster.nodes.back().name);
  });
}

void drain(const Path& path, const std::string& name, bool undo) {
  const ClusterFile cluster =
      edit(path, [&](ClusterFile& file) { set_drained(file, file.find_node(name), !undo); });
  if (!cluster.local) fmt::print(stderr, "Copy {} to every host now, unless they share it.\n", path.string());
  if (undo) return;
  const NodeId node = cluster.find_node(name);
  await_drained(cluster, node,
                [&](uint64_t files) { fmt::print(stderr, "{} still holds {} files\n", name, files); });
  const bool keeps_catalog = std::ranges::count(cluster.keepers, node) > 0;
  fmt::print(stderr, "{} is drained{}.\n", name,
             keeps_catalog
                 ? ", but it is a keeper of the catalogue: leave it running, or start it on another host"
                 : ", and may be stopped");
}

void define_drain(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("drain", "Move a node's data to the others, and wait for that");
  const auto name = std::make_shared<std::string>();
  command->add_option("name", *name, "The node")->required();
  const CLI::Option* undo = command->add_flag("--undo")->description("Let the node take data again");
  command->callback([name, undo, load_cluster = add_cluster_option(*command)] {
    drain(load_cluster().path, *name, undo->count() > 0);
  });
}

void define_recover(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("recover", "Stop waiting for keepers that are gone for good");
  const auto names = std::make_shared<std::vector<std::string>>();
  command->add_option("--without", *names, "Their nodes, with commas between")
      ->required()
      ->delimiter(',')
      ->type_name("NODES");
  command->callback([names, load_cluster = add_cluster_option(*command)] {
    const ClusterFile cluster = load_cluster();
    NodeSet lost;
    for (const std::string& name : *names) lost.insert(cluster.find_node(name));
    recover_without(cluster, lost);
    fmt::print(stderr, "The cluster serves without {}.\n", fmt::join(*names, ", "));
  });
}

const Command kCluster([](CLI::App& program) {
  CLI::App* cluster = program.add_subcommand("cluster", "Set up, inspect and stop a cluster");
  cluster->require_subcommand(1);
  for (const auto define :
       {define_up, define_status, define_down, define_init, define_add, define_drain, define_recover})
    define(*cluster);
});

}  // namespace
}  // namespace prefixsort
