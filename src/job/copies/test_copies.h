#pragma once

#include <gtest/gtest.h>

#include <ranges>

#include "catalog/config/cluster_file.h"
#include "job/copies/balancer.h"

namespace prefixsort {

// Reconcilers and a balancer, on nodes that obey at the next step. Every deletion of a live file is checked
// to leave all the wanted copies, each of which has been read.
class TestCopies {
 public:
  explicit TestCopies(size_t copies = 2) : copies_(copies) {}

  void set_nodes(NodeId count, NodeId per_rack = 0) {
    world.nodes.resize(count, {.up = true});
    ClusterFile cluster;
    for (NodeId node = 0; node < count; ++node) {
      world.nodes[node].machine = node;
      cluster.nodes.push_back({.machine = std::to_string(node),
                               .drained = world.nodes[node].drained,
                               .rack = per_rack == 0 ? "" : std::to_string(node / per_rack)});
    }
    world.copy_sets = CopySets(cluster);
    ++world.version;
  }
  void set_up(NodeId node, bool up) {
    world.nodes[node].up = up;
    world.nodes[node].admitted_version = ++world.version;
    std::erase_if(read_, [&](const auto& copy) { return copy.first == node; });
  }

  void store(NodeId node, const pb::FileName& name, uint64_t bytes, const pb::FileName& parent = {}) {
    pb::FileInfo& info = infos[to_key(name)];
    *info.mutable_name() = name;
    info.set_bytes(bytes);
    if (parent.job() != 0) *info.mutable_segment()->mutable_parent() = parent;
    index.add(node, info);
  }
  // It becomes its table's current version. Those with the same splitters must be given the same pointer.
  KeptVersion& add_version(const std::string& table, uint64_t job, const std::vector<pb::FileName>& segments,
                           std::shared_ptr<const KeyList> splitters = nullptr) {
    const auto lines = std::make_shared<pb::Manifest>();
    StoredVersion version{.shared_splitters = splitters ? splitters : splitters_for(segments.size())};
    for (const pb::FileName& segment : segments) {
      pb::Manifest::Range& line = *lines->add_ranges();
      line.set_job(segment.job() == job ? 0 : segment.job());
      line.set_attempt(segment.id());
      line.set_parts(1);
      version.files[segment.job()] = &index.of_job(segment.job());
    }
    version.record.set_id(job);
    version.record.set_version(job);
    version.record.mutable_spec()->set_table(table);
    version.manifest.add({job, lines});
    KeptVersion& kept = tables.add(std::move(version));
    kept.table().set_effort(kept, Effort::kFull, SIZE_MAX - 1 - job, true);
    return kept;
  }
  static std::shared_ptr<const KeyList> splitters_for(size_t ranges) {
    auto splitters = std::make_shared<KeyList>();
    for (size_t range = 1; range < ranges; ++range) splitters->add(fmt::format("{:08}", range), 0);
    return splitters;
  }

  // Orders end in the step after the one that gives them, unless they are `held`.
  void step() {
    world.now_ms += 100;
    for (Reconciler::Order& order : std::exchange(orders, {})) {
      if (holds(order.command)) {
        orders.push_back(std::move(order));
      } else {
        order.command.settled(obey(order.command));
      }
    }
    balancer.advance(may_move);
    std::ranges::move(tables.advance(), std::back_inserter(orders));
    for (const auto& table : tables.all()) {
      for (KeptVersion* version : table->versions()) remove(table->take_garbage(*version));
    }
    for (const FileKey& file : std::exchange(loose_, {})) {
      const auto table = tables.of(file);
      if (table && table->is_carried(file)) loose_.insert(file);
      if (table && (table->is_live(file) || table->is_carried(file))) continue;
      for (const NodeId node : index.holders(to_name(file))) {
        if (world.up(node)) index.remove(node, to_name(file));
      }
    }
  }
  void pass_minutes(int minutes) {
    for (int steps = 0; steps < 600 * minutes; ++steps) step();
  }

  World world;
  FileIndex index;
  std::map<FileKey, pb::FileInfo> infos;
  std::vector<Reconciler::Order> orders;  // under way
  std::function<bool(const NodeCommand&)> holds = [](const NodeCommand&) { return false; };
  std::function<bool(const NodeCommand&)> refuses = [](const NodeCommand&) { return false; };
  bool may_move = true;
  uint64_t sent_bytes = 0;
  unsigned refused = 0;

 private:
  Outcome obey(const NodeCommand& command) {
    if (!world.up(command.node) || (command.target != kNoNode && !world.up(command.target)))
      return {Error(Fault::kUnreachable, "it is down")};
    if (refuses(command)) {
      ++refused;
      return {Error(Fault::kDisk, "no room"), command.target};
    }
    for (const pb::FileName& name : command.request.check_files().names())
      read_.emplace(command.node, to_key(name));
    if (!command.request.has_copy_file()) return {};
    const pb::FileName& name = command.request.copy_file().name();
    if (!index.files(command.node).contains(to_key(name))) return {Error(Fault::kMissing, "it is gone")};
    send(command.node, command.target, name);
    for (const NodeId node : {command.node, command.target}) read_.emplace(node, to_key(name));
    return {};
  }
  void send(NodeId from, NodeId to, const pb::FileName& name) {
    const pb::FileInfo& info = infos.at(to_key(name));
    const FileKey parent = to_key(info.segment().parent());
    if (index.files(from).contains(parent) && !index.files(to).contains(parent))
      send(from, to, to_name(parent));
    sent_bytes += info.bytes();
    index.add(to, info);
  }
  void remove(const std::vector<PlacedFile>& files) {
    for (const auto& [node, name] : files) index.remove(node, name);
    for (const auto& [node, name] : files) {
      if (!tables.of(to_key(name))->is_live(to_key(name))) continue;
      const auto is_sound = [&](NodeId holder) {
        return world.keeps(holder) && read_.contains({holder, to_key(name)});
      };
      ASSERT_GE(std::ranges::count_if(index.holders(name), is_sound), copies_);
    }
  }

  const size_t copies_;
  std::set<std::pair<NodeId, FileKey>> read_;  // in the node's present life
  std::set<FileKey> loose_;

 public:
  Reconcilers tables{world, index, copies_, [this](const FileKey& file) { loose_.insert(file); }};
  Balancer balancer{world, index, tables};
};

}  // namespace prefixsort
