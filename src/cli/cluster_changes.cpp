#include "cli/cluster_changes.h"

#include <fmt/ranges.h>

#include "base/ascii.h"
#include "catalog/config/grants.h"
#include "catalog/config/topology.h"
#include "cli/cluster_option.h"
#include "cli/terminal.h"
#include "client/tables.h"
#include "cluster/drain.h"
#include "cluster/etcd/etcd_setup.h"
#include "cluster/keeper_calls.h"
#include "cluster/layout.h"
#include "cluster/replace.h"
#include "cluster/rotation.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

// A member that has survived waits a while before it abandons its disk.
constexpr int64_t kNewEtcdMs = 120'000;

std::string describe_refusals(const Edited& edited) {
  return fmt::format(
      "the cluster is at revision {}, but {} nodes refuse that ({}): mend that and run `prefixsort cluster "
      "sync`, or copy {} to their hosts",
      edited.cluster.revision, edited.refusals.size(), edited.refusals.at(0),
      edited.cluster.path.parent_path().string());
}

// Says who lacks the change, and returns the file. A node that cannot store it runs it all the same.
ClusterFile report(const Edited& edited) {
  const std::string folder = edited.cluster.path.parent_path().string();
  if (edited.refusals.size() > edited.full_disks) fail(Fault::kFailed, "{}", describe_refusals(edited));
  for (const std::string& refusal : edited.refusals)
    tell("A node runs the change, but cannot store it ({}). Mend that, and run `prefixsort cluster sync`.",
         refusal);
  if (edited.cluster.local || edited.absent.empty()) return edited.cluster;
  if (edited.absent.size() == edited.cluster.nodes.size()) {
    tell(
        "No node answers, so only {} has changed. Copy it to the hosts, or run `prefixsort cluster "
        "sync` once they are up.",
        folder);
  } else {
    tell("Not running: {}. They fetch the change when they start.", fmt::join(edited.absent, ", "));
  }
  return edited.cluster;
}

void define_add(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("add", "Add a node on another host");
  const auto host = std::make_shared<Host>();
  const auto key = std::make_shared<std::optional<Path>>();
  command->add_option("host", host->name, "Its name or address")->required();
  command->add_option("--rack", host->rack, "Its rack, if the others have one")->type_name("NAME");
  add_authority_option(*command, *key);
  command->callback([host, key, load_cluster = add_cluster_option(*command)] {
    // The new host does not run yet, so it can take none. And a command that fails must add no node.
    spread_members(load_cluster().path);
    std::string name;
    Edited edited = edit_cluster(
        load_cluster().path,
        [&](ClusterFile& file, Secrets& secrets) {
          add_host(file, secrets, *host, *key);
          name = file.nodes.back().name;
        },
        Consent::kOfThoseThatAnswer, *key);
    std::erase(edited.absent, name);
    const Path path = report(edited).path;
    tell("Copy {} to {}, and run there:\n  prefixsort node --cluster {} --name {}",
         path.parent_path().string(), host->name, path.string(), name);
    warn_of_fatal_rack(edited.cluster);
  });
}

void tell_of_drained(const ClusterFile& before, const ClusterFile& cluster) {
  for (const NodeConfig& node : before.nodes)
    if (!node.drained && cluster.nodes[cluster.find_node(node.name)].drained)
      tell(
          "{0} is down, so it is now drained. If it returns, run `prefixsort cluster drain --undo "
          "{0}`. If not, retire it with `prefixsort cluster drain {0} --retire`.",
          node.name);
}

void start_new_etcd(const ClusterFile& before, const ClusterFile& cluster) {
  tell("etcd has no quorum, so it starts anew on running machines.");
  tell_of_drained(before, cluster);
  start_moved_members(before, cluster);
}

// Without etcd there is no leader, which the rest of `replace` needs.
void refound_etcd_without(const Path& path, const NodeSet& lost) {
  const ClusterFile before = pull_config(path);
  ClusterFile moved = before;
  if (!move_lost_members(moved, lost)) return;
  start_new_etcd(before, report(edit_cluster(path, [&](ClusterFile& file, Secrets&) {
                   if (file.etcd != before.etcd || !move_lost_members(file, lost))
                     fail(Fault::kFailed, "etcd has just changed: run this again");
                 })));
}

void recover(const Path& path, const std::vector<std::string>& names, bool accepts_loss) {
  const ClusterFile cluster = pull_config(path);
  NodeSet lost;
  for (const std::string& name : names) lost.insert(cluster.find_node(name));
  require_absent(cluster, lost);
  if (!accepts_loss) require_no_doubt(cluster, lost);
  // This comes first, so that once the cluster serves, no host that returns can bring back its own file.
  const ClusterFile now = report(
      edit_cluster_without(path, lost, [&](ClusterFile& file, Secrets&) { move_lost_members(file, lost); }));
  const bool has_new_etcd = now.etcd != cluster.etcd;
  if (has_new_etcd) start_new_etcd(cluster, now);
  ClusterClient client(now);
  recover_without(client, lost, accepts_loss, has_new_etcd ? kNewEtcdMs : kClientPatienceMs);
  // A member that came back with later entries could win etcd's election, and the others could not follow it.
  for (const NodeId node : lost)
    if (const std::optional<size_t> member = now.find_member(now.nodes[node].machine))
      EtcdSetup(now, *member).expel();
  const pb::TableList list = list_tables(client);
  tell("The cluster serves without {}. {}", fmt::join(names, ", "),
       list.tables().empty() ? "It has no tables." : "Its tables are at these commits:");
  for (const pb::TableSummary& table : list.tables())
    tell("  {}: version {}, by job {}, at {}", table.name(), table.version(), job_name(table.job()),
         format_time(table.committed_unix_ms()));
  tell(
      "Any later commit, append, removal, takedown or change of tokens is lost, even if it was confirmed: "
      "check your records, "
      "and repeat it.");
}

void replace(const Path& path, const std::string& old_name, const std::string& new_name) {
  refound_etcd_without(path, {pull_config(path).find_node(old_name)});
  ClusterFile before;
  const ClusterFile cluster = report(edit_cluster(path, [&](ClusterFile& file, Secrets&) {
    before = file;
    move_catalog_roles(file, file.find_node(old_name),
                       new_name.empty() ? std::nullopt : std::optional(file.find_node(new_name)));
  }));
  await_catalog_roles(before, cluster, cluster.find_node(old_name));
  const auto names = [&](std::vector<NodeId> nodes) {
    std::ranges::sort(nodes);
    std::vector<std::string> all(nodes.size());
    std::ranges::transform(nodes, all.begin(), [&](NodeId node) { return cluster.nodes[node].name; });
    return fmt::format("{}", fmt::join(all, ", "));
  };
  tell("The keepers are {}. etcd runs beside {}.", names(cluster.keepers), names(etcd_nodes(cluster)));
  if (std::ranges::count(etcd_nodes(cluster), cluster.find_node(old_name)) > 0)
    tell("No running machine is free for the etcd member of {}: add one, and run this again.", old_name);
  tell_of_drained(before, cluster);
  warn_of_fatal_rack(cluster);
}

void drain(const Path& path, const std::string& name, bool undo, bool retire) {
  const NodeId node = pull_config(path).find_node(name);
  ClusterFile cluster = report(edit_cluster(path, [&](ClusterFile& file, Secrets&) {
    set_drained(file, node, !undo);
    if (undo) top_up_keepers_with(file, node);
  }));
  if (undo) return spread_over_racks(path);
  const bool runs = await_drained(cluster, node, [](const std::string& news) { tell("{}", news); });
  // Only now, so that a drain which fails or is cut short takes no keys from later nights.
  if (retire) {
    cluster = report(edit_cluster(path, [&](ClusterFile& file, Secrets&) {
      if (!file.nodes[node].drained) fail(Fault::kFailed, "the drain of {} has been undone meanwhile", name);
      file.nodes[node].retired = true;
      file.nodes[node].retired_while_down = false;
    }));
  }
  if (!cluster.nodes[node].retired || cluster.nodes[node].retired_while_down) {
    tell("--local jobs still need the files of {}. To end that, run this again with --retire.", name);
  } else {
    tell("{} is retired: from now on, --local input leaves out its files.", name);
  }
  const bool serves_catalog =
      std::ranges::count(cluster.keepers, node) + std::ranges::count(etcd_nodes(cluster), node) > 0;
  const bool can_be_spared =
      next_machine(cluster, cluster.keepers) || (!runs && cluster.keepers.size() > kFewestGoodKeepers);
  if (serves_catalog && !can_be_spared) {
    const bool needs_host = std::ranges::count(cluster.keepers, node) > 0
                                ? cluster.keepers.size() <= kLeastMachines
                                : !next_machine(cluster, etcd_nodes(cluster));
    tell("{0} is drained, but serves the catalogue: {1}, or {2}run `prefixsort cluster replace {0}`.", name,
         runs ? "leave it running" : "start it again and undo the drain",
         needs_host ? "add a host and " : "");
    return;
  }
  if (serves_catalog) {
    tell("No data needs {} now. Handing over its part of the catalogue.", name);
    replace(path, name, "");
  } else {
    await_catalog_roles(cluster, cluster, node);
  }
  tell("{} is drained, and may {}.", name, runs ? "be stopped" : "stay down");
}

void define_drain(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("drain", "Move a node's data to the others, and wait for that");
  const auto name = std::make_shared<std::string>();
  command->add_option("name", *name, "The node")->required();
  CLI::Option* undo = command->add_flag("--undo")->description("Let the node take data and give input again");
  const CLI::Option* retire =
      command->add_flag("--retire")->description("Also leave its files out of --local input")->excludes(undo);
  command->callback([name, undo, retire, load_cluster = add_cluster_option(*command)] {
    drain(load_cluster().path, *name, undo->count() > 0, retire->count() > 0);
  });
}

void define_replace(CLI::App& parent) {
  CLI::App* command =
      parent.add_subcommand("replace", "Move a machine's keeper and etcd member to another machine");
  const auto names = std::make_shared<std::pair<std::string, std::string>>();
  command->add_option("old", names->first, "A node of the machine, which may be gone")->required();
  command->add_option("new", names->second, "A running node (default: the best placed)");
  command->callback([names, load_cluster = add_cluster_option(*command)] {
    replace(load_cluster().path, names->first, names->second);
  });
}

void define_recover(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("recover", "Stop waiting for machines that are gone for good");
  const auto names = std::make_shared<std::vector<std::string>>();
  command->add_option("--without", *names, "Their nodes, with commas between")
      ->required()
      ->delimiter(',')
      ->transform([](std::string name) { return std::string(trimmed(name)); })
      ->type_name("NODES");
  const CLI::Option* accept =
      command->add_flag("--accept-loss")->description("Go on even if the rest may lack confirmed writes");
  command->callback([names, accept, load_cluster = add_cluster_option(*command)] {
    recover(load_cluster().path, *names, accept->as<bool>());
  });
}

void define_rotate(CLI::App& parent) {
  CLI::App* command =
      parent.add_subcommand("rotate", "Replace the tokens and certificates while the cluster runs");
  const auto key = std::make_shared<std::optional<Path>>();
  const CLI::Option* finish = command->add_flag("--finish")->description("Make the old ones invalid");
  add_authority_option(*command, *key);
  command->callback([key, finish, load_cluster = add_cluster_option(*command)] {
    if (finish->count() > 0) {
      Edited edited = finish_rotation(load_cluster().path);
      report(edited);
      tell("The old tokens and certificates are invalid.");
      if (const size_t count = parse_grants((*edited.bundle.mutable_secrets())[kGrantsName]).size();
          count > 0)
        tell("{} created tokens stay valid. After a theft, check them with `prefixsort token list`.", count);
      return;
    }
    tell(
        "The old secrets are still valid. Give your clients the new ones in {}, and then run "
        "`prefixsort cluster rotate --finish`. The authority's key is new too, so back it up again.",
        report(begin_rotation(load_cluster().path, *key)).secrets.string());
  });
}

void define_sync(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand(
      "sync", "Fetch the nodes' cluster file and secrets, or send an edit of this cluster file");
  const auto key = std::make_shared<std::optional<Path>>();
  add_authority_option(*command, *key);
  const CLI::Option* revive =
      command->add_flag("--revive-tokens")
          ->description("Make tokens in doubt valid, though others were created since");
  command->callback([key, revive, load_cluster = add_cluster_option(*command)] {
    const ClusterFile cluster = load_cluster();
    const Synced synced = sync_cluster(cluster.path, *key, revive->as<bool>());
    if (!synced.edited.refusals.empty()) fail(Fault::kFailed, "{}", describe_refusals(synced.edited));
    const uint64_t revision = report(synced.edited).revision;
    if (synced.has_sent)
      tell("Sent revision {}.", revision);
    else
      tell("Fetched revision {} into {}.", revision, cluster.path.parent_path().string());
    if (!synced.approved.empty()) tell("Approved {}.", fmt::join(synced.approved, ", "));
    if (synced.doubt) tell("{}.", *synced.doubt);
    if (synced.has_vouched)
      tell(
          "The nodes run on copies of their data folders, and had refused all created tokens. Those are "
          "valid "
          "again. If the copies are backups, see `prefixsort token list`, and revoke any that were revoked "
          "since.");
    if (synced.has_sent) spread_over_racks(cluster.path);
  });
}

}  // namespace

void define_cluster_changes(CLI::App& parent) {
  for (const auto define :
       {define_add, define_drain, define_replace, define_recover, define_rotate, define_sync})
    define(parent);
}

void add_authority_option(CLI::App& command, std::optional<Path>& path) {
  command
      .add_option("--authority-key", path,
                  "The authority's key (default: beside the cluster's folder, as DIR.ca-key.pem)")
      ->type_name("FILE");
}

void spread_over_racks(const Path& path) {
  spread_members(path);
  warn_of_fatal_rack(ClusterFile::load(path));
}

void warn_of_fatal_rack(const ClusterFile& cluster) {
  for (const auto& [role, nodes] :
       {std::pair("keepers", cluster.keepers), std::pair("etcd members", etcd_nodes(cluster))})
    if (const std::optional<std::string> rack = fatal_rack(cluster, nodes))
      tell(
          "Rack {} has half of the {} or more, so the cluster stops without it. With three racks of "
          "two machines, or four racks, `prefixsort cluster replace` can spread them.",
          *rack, role);
}

}  // namespace prefixsort
