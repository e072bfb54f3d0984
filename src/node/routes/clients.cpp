// What clients ask of a node, apart from look-ups and what the leader answers.

#include "load/load_local.h"
#include "load/load_watch.h"
#include "node/listing/input_files.h"
#include "node/listing/list_input.h"
#include "node/node.h"
#include "node/serving/reading.h"

namespace prefixsort {
namespace {

// Those on other machines that may be given copies.
std::vector<NodeId> nodes_elsewhere(const ClusterFile& cluster, NodeId self) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    if (!cluster.nodes[node].drained && cluster.nodes[node].machine != cluster.nodes[self].machine)
      nodes.push_back(node);
  }
  return nodes;
}

template <typename Read>
Read within_room(Read read, const ReplyRoom& room, const Incoming& call) {
  if (call.from.node == kNoNode) read.set_max_bytes(std::min(read.max_bytes(), room.page_bytes()));
  return read;
}

}  // namespace

bool Node::route_client_request(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  switch (request->body_case()) {
    case pb::Request::kFindLeader:
      answer(call, [&] {
        pb::LeaderHint hint;
        if (const NodeId leader = membership_.leader(); leader != kNoNode) hint.set_node(leader);
        if (const std::optional<Error> obstacle = catalog_.obstacle()) {
          hint.set_obstacle(obstacle->what());
          hint.set_disk_obstacle(obstacle->fault() == Fault::kDisk);
        }
        if (const auto hangs = own_hangs()) *hint.mutable_hangs() = *hangs;
        return hint;
      });
      return true;
    case pb::Request::kGetUsage:
      // On this thread, since the others may all be waiting for a disk that hangs.
      answer(call, [&] { return context_.accounts.usage().describe(request->get_usage()); });
      return true;
    case pb::Request::kShowLoader:
      answer(call, [&] { loaders_.hear(request->show_loader(), *call); });
      return true;
    case pb::Request::kReadParts:
      answer_on(files_, call, [=, this] { return read_parts(context_, request->read_parts()); });
      return true;
    case pb::Request::kReadChanges:
      answer_on(files_, call, [=, this] {
        return read_changes(context_, within_room(request->read_changes(), context_.reply_room, *call));
      });
      return true;
    case pb::Request::kReadKeys:
      answer_on(files_, call, [=, this] {
        return read_keys(context_, within_room(request->read_keys(), context_.reply_room, *call));
      });
      return true;
    case pb::Request::kCheckFile:
      answer_on(copies_, call, [=, this] { context_.store.check(request->check_file()); });
      return true;
    case pb::Request::kExportStep:
    case pb::Request::kBackupStep:
    case pb::Request::kRootStep:
      exporter_.serve(request, call);
      return true;
    case pb::Request::kLoadLocal:
      // It takes a sort's turn, and so its memory.
      answer_on(sorting_, call, [=, this] {
        const pb::LoadLocal& load = request->load_local();
        LoadWatch watch(
            context_.network, load.job(), [this] { return membership_.leader(); },
            2 * heartbeat_ms(context_.cluster.get()->nodes.size()));
        const auto check = [&] {
          if (call->connection.expired()) fail(Fault::kCancelled, "the client has gone");
          watch.check();
        };
        return load_local(context_.network, context_.self.node,
                          list_new_files(context_, load.job(), load.files()), load, context_.store.scratch(),
                          check, context_.limits.window_bytes,
                          nodes_elsewhere(*context_.cluster.get(), context_.self.node));
      });
      return true;
    default:
      return false;
  }
}

}  // namespace prefixsort
