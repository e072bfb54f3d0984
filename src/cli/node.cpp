#include "node/node.h"

#include <malloc.h>

#include <csignal>

#include "base/usage.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cluster/etcd_member.h"
#include "http/http_server.h"

namespace prefixsort {
namespace {

void prepare_process(const ClusterFile& cluster) {
  // A node has two connections for each peer.
  raise_open_file_limit();
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));

  // The memory budget counts what is in use. An arena for each thread would keep the peak of each, and
  // handing pages back after every range would cost more in page faults than the merge itself.
  // NOLINTBEGIN(concurrency-mt-unsafe): there is only one thread so far
  ::mallopt(M_ARENA_MAX, heap_arenas(cluster));
  ::mallopt(M_MMAP_THRESHOLD, static_cast<int>(std::min<uint64_t>(cluster.memory_bytes / 128, 16 << 20)));
  ::mallopt(M_TRIM_THRESHOLD, static_cast<int>(std::min<uint64_t>(cluster.memory_bytes / 16, 256 << 20)));
  // NOLINTEND(concurrency-mt-unsafe)
}

const Command command([](CLI::App& program) {
  CLI::App& node = *program.add_subcommand("node", "Run one node of a cluster, in the foreground");
  const auto load_cluster = add_cluster_option(node);
  const auto name = std::make_shared<std::string>();
  node.add_option("--name", *name, "The node's name in the cluster file")->required()->type_name("NAME");
  node.callback([=] {
    const ClusterFile cluster = load_cluster();
    const NodeId id = cluster.find_node(*name);
    prepare_process(cluster);
    Node server(cluster, id);
    const HttpServer http(cluster, id);
    std::optional<EtcdMember> etcd;
    if (const auto member = cluster.runs_etcd(id)) etcd.emplace(cluster, *member);
    server.run();
  });
});

}  // namespace
}  // namespace prefixsort
