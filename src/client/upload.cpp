#include "client/upload.h"

#include <algorithm>

#include "catalog/copy_sets.h"
#include "client/jobs.h"
#include "client/known_files.h"
#include "client/status.h"
#include "load/digests.h"
#include "load/liveness.h"
#include "load/store_chunks.h"
#include "protocol/ids.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

constexpr uint64_t kChunksPerNode = 4;
constexpr int kPartnersPerNode = 16;
constexpr int kCommitRounds = 5;
constexpr size_t kCopyThreads = 16;
constexpr int64_t kFarewellPatienceMs = 2'000;

bool is_up(const pb::StatusReply& status, NodeId node) {
  return node < static_cast<NodeId>(status.nodes_size()) && status.nodes(static_cast<int>(node)).up();
}

std::vector<NodeId> find_targets(const ClusterFile& cluster, const pb::StatusReply& status) {
  std::vector<NodeId> targets;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    if (is_up(status, node) && !cluster.nodes[node].drained) targets.push_back(node);
  }
  const auto is_apart = [&](NodeId node) {
    return cluster.nodes[node].machine != cluster.nodes[targets[0]].machine;
  };
  if (std::ranges::none_of(targets, is_apart)) {
    fail(Fault::kFailed,
         "input is stored on two machines, but fewer are up; see `prefixsort cluster status`");
  }
  return targets;
}

Placement place_on(const ClusterClient& client, const std::vector<NodeId>& targets) {
  const auto are_apart = [&client](NodeId a, NodeId b) {
    return client.machine_name(a) != client.machine_name(b);
  };
  return {targets, targets, are_apart, random_id(),
          std::bind_front(&CopySets::apart, CopySets(client.cluster()))};
}

uint64_t begin_load(ClusterClient& client, uint64_t job, const pb::JobSpec& spec) {
  pb::Request request;
  request.mutable_begin_load()->set_job(job);
  *request.mutable_begin_load()->mutable_spec() = spec;
  return client.ask<pb::Accepted>(request).job();
}

// A few nodes opposite this one that are apart from it, or failing that on other machines.
void add_partners(const ClusterFile& cluster, const CopySets& copy_sets, const std::vector<NodeId>& nodes,
                  NodeId origin, pb::LoadLocal& load) {
  const auto first =
      static_cast<size_t>(std::ranges::lower_bound(nodes, origin) - nodes.begin()) + (nodes.size() / 2);
  for (const bool apart : {true, false}) {
    for (size_t step = 0; step < nodes.size() && load.partners_size() < kPartnersPerNode; ++step) {
      const NodeId other = nodes[(first + step) % nodes.size()];
      if (cluster.nodes[other].machine != cluster.nodes[origin].machine &&
          copy_sets.apart(origin, other) == apart)
        load.add_partners(other);
    }
    // With just one, a partner that fails would fail the load.
    if (load.partners_size() > 1) return;
  }
}

}  // namespace

Upload::Upload(ClusterClient& client, const pb::JobSpec& spec)
    : client_(client),
      status_(fetch_status(client)),
      targets_(find_targets(client.cluster(), status_)),
      spec_(spec),
      new_job_(new_job_id()),
      job_(begin_load(client, new_job_, spec)),
      pin_(client, job_),
      placement_(place_on(client, targets_)) {}

Totals Upload::totals() const {
  Totals totals;
  for (const pb::Chunk& chunk : submit_.upload().chunks()) totals += to_totals(chunk.totals());
  return totals;
}

void Upload::check() const {
  if (!pin_.is_lost()) return;
  const pb::JobRecord record = fetch_job(client_, job_).record();
  fail(record.state() == pb::JOB_CANCELLED ? Fault::kCancelled : Fault::kFailed, "the load has ended: {}",
       record.error());
}

void Upload::run_or_fail(const std::function<void()>& step) {
  try {
    step();
  } catch (const Error& error) {
    pb::Request request;
    request.mutable_fail_load()->set_job(job_);
    request.mutable_fail_load()->set_error(error.what());
    try {
      client_.ask(request, {.patience_ms = kFarewellPatienceMs});
    } catch (const Error&) {
      // The load ends anyway, once its pin lapses.
    }
    throw;
  }
}

void Upload::store_chunks(InputPieces pieces, const UploadOptions& options, pb::Chunk::Role role) {
  // Every node fetches all chunks of removals, so those are few.
  constexpr size_t kRemovalChunks = 16;
  const size_t wanted = role == pb::Chunk::INPUT ? kChunksPerNode * targets_.size() : kRemovalChunks;
  ChunkCutter cutter(std::move(pieces), {options.scratch, options.expected_bytes, wanted, options.reading});
  pb::Dataset stored;
  run_or_fail([&] {
    stored = prefixsort::store_chunks(client_.network(), cutter, placement_,
                                      {job_, options.threads, [this] { check(); }, options.stored});
  });
  for (pb::Chunk& chunk : *stored.mutable_chunks()) chunk.set_role(role);
  submit_.mutable_upload()->MergeFrom(stored);
}

void Upload::store(InputPieces pieces, const UploadOptions& options) {
  store_chunks(std::move(pieces), options, pb::Chunk::INPUT);
}

void Upload::store_files(const std::vector<Path>& paths, UploadOptions options) {
  NewFiles files;
  run_or_fail([&] { files = find_new_files(client_, spec_, paths, options.threads, base_pin_); });
  pb::FileDigests digests;
  if (paths.size() <= most_listed_files(client_.cluster().nodes.size(), client_.cluster().memory_bytes)) {
    options.reading.secret = files.secret;
    options.reading.take_digest = [&](const PieceDigest& file) { add_digest(file, digests); };
  }
  options.expected_bytes = files.bytes;
  if (!files.paths.empty()) store(open_files(files.paths), options);
  submit_.set_base_job(files.base_job);
  submit_.mutable_files()->set_secret(options.reading.secret);
  for (const pb::FileDigests::Part& part : digests.parts())
    *submit_.mutable_files()->add_files() = part.file();
}

void Upload::store_removals(const RemovalLists& lists, const UploadOptions& options) {
  if (lists.empty()) return;
  spec_.set_removals_digest(lists.digest());
  for (const pb::Chunk::Role role : {pb::Chunk::REMOVED_KEYS, pb::Chunk::REMOVED_PREFIXES}) {
    UploadOptions sized = options;
    sized.expected_bytes = lists.of(role).totals().bytes;
    if (sized.expected_bytes > 0) store_chunks(lists.pieces(role), sized, role);
  }
}

void Upload::store_local(const std::vector<std::string>& patterns, std::string_view nodes) {
  std::vector<std::string> names;
  for (const NodeConfig& node : client_.cluster().nodes) names.push_back(node.name);
  run_or_fail([&] { gather_local(patterns, select_nodes(names, nodes)); });
}

void Upload::gather_local(const std::vector<std::string>& patterns, const Ids& origins) {
  const ClusterFile& cluster = client_.cluster();
  if (static_cast<size_t>(status_.nodes_size()) > cluster.nodes.size()) {
    fail(Fault::kFailed, "{} lacks some of the nodes; fetch the current cluster file", cluster.path.string());
  }
  const std::vector<NodeId> nodes(origins.begin(), origins.end());
  for (const NodeId node : nodes) {
    if (is_up(status_, node)) continue;
    fail(Fault::kFailed,
         "node {} is down, so its files cannot be loaded; start it, or name the nodes that hold input with "
         "--nodes",
         cluster.nodes[node].name);
  }
  const CopySets copy_sets(cluster);
  Liveness liveness(client_.network(), nodes);
  Calls calls(client_.network(), [&] {
    check();
    liveness.check();
  });
  for (const NodeId node : nodes) {
    pb::Request request;
    request.mutable_load_local()->set_job(job_);
    request.mutable_load_local()->mutable_patterns()->Assign(patterns.begin(), patterns.end());
    add_partners(cluster, copy_sets, targets_, node, *request.mutable_load_local());
    calls.start(node, node, request, {{job_, Counter::kLoad}});
  }
  std::map<NodeId, pb::Loaded> loads;
  while (calls.in_flight() > 0) {
    const auto [tag, reply] = calls.next_success();
    const auto node = static_cast<NodeId>(tag);
    loads[node] = parse<pb::Loaded>(reply.body);
    if (!loads[node].unmatched().empty())
      throw Error(Fault::kBadInput, describe_unmatched(loads[node].unmatched(), {cluster.nodes[node].name}));
    liveness.release(node);
  }
  for (const auto& [node, load] : loads) submit_.mutable_upload()->mutable_chunks()->MergeFrom(load.chunks());
}

void Upload::commit(const std::string& dataset_name) {
  pb::Request request;
  request.mutable_commit_load()->set_job(job_);
  request.mutable_commit_load()->set_name(dataset_name);
  *request.mutable_commit_load()->mutable_dataset() = submit_.upload();
  run_or_fail([&] {
    for (int round = 0; round < kCommitRounds; ++round) {
      const auto shortfall = client_.ask<pb::Shortfall>(request, {.patience_ms = kHandOverPatienceMs});
      if (shortfall.singles().empty()) return;
      Placement placement = place_on(client_, find_targets(client_.cluster(), fetch_status(client_)));
      copy_again(client_.network(), shortfall, placement, {job_, kCopyThreads, [this] { check(); }});
    }
    fail(Fault::kFailed,
         "the input is not on two machines: nodes keep failing, or {} does not say that they are drained; "
         "see `prefixsort cluster status`",
         client_.cluster().path.string());
  });
}

uint64_t Upload::submit() {
  submit_.set_job(job_);
  *submit_.mutable_spec() = spec_;
  uint64_t job = 0;
  run_or_fail([&] { job = submit_job(client_, submit_); });
  return job;
}

}  // namespace prefixsort
