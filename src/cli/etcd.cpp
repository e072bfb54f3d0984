#include <algorithm>

#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cluster/etcd/etcd_member.h"

namespace prefixsort {
namespace {

void run_member(const ClusterFile& cluster, const std::string& machine) {
  const auto member = std::ranges::find(cluster.etcd, machine, &EtcdConfig::machine);
  if (member == cluster.etcd.end())
    fail(Fault::kUsage, "--machine {} has no etcd member in {}: `prefixsort cluster status` lists them",
         machine, cluster.path.string());
  const std::string end = EtcdMember(cluster, machine).wait();
  fail(Fault::kFailed,
       "the etcd of {} {}. Its files in {} are kept, and `prefixsort cluster up` starts it again", machine,
       end, member->dir.string());
}

const Command kEtcd([](CLI::App& program) {
  CLI::App* command =
      program.add_subcommand("etcd", "Run one member of the cluster's etcd in the foreground");
  const auto load_cluster = add_cluster_option(*command);
  const auto machine = std::make_shared<std::string>();
  command->add_option("--machine", *machine, "The member's machine")->required();
  command->callback([=] { run_member(load_cluster(), *machine); });
});

}  // namespace
}  // namespace prefixsort
