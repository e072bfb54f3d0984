#include "client/upload.h"

#include <algorithm>
#include <ranges>
#include <thread>

#include "base/duration.h"
#include "catalog/config/copy_sets.h"
#include "client/jobs.h"
#include "client/known_files.h"
#include "client/marks.h"
#include "client/show_loader.h"
#include "client/status.h"
#include "client/upload_digest.h"
#include "job/planning/local_survey.h"
#include "load/stall_watch.h"
#include "load/store_chunks.h"
#include "protocol/ids.h"
#include "protocol/names.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr uint64_t kChunksPerNode = 4;
constexpr int kPartnersPerNode = 16;
constexpr int kCommitRounds = 5;
constexpr size_t kCopyThreads = 16;

uint64_t most_files(const ClusterFile& cluster) {
  return most_listed_files(cluster.nodes.size(), cluster.memory_bytes);
}

// By the leader's word, since this client's file may be out of date, or have an edit that was never sent.
bool takes_data(const pb::StatusReply& status, NodeId node) {
  return std::cmp_less(node, status.nodes_size()) && !status.nodes(static_cast<int>(node)).drained();
}

std::vector<NodeId> find_targets(const ClusterFile& cluster, const pb::StatusReply& status) {
  std::vector<NodeId> targets;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    if (is_up(status, node) && takes_data(status, node)) targets.push_back(node);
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

std::vector<NodeId> undrained_nodes(const ClusterFile& cluster, const pb::StatusReply& status) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    if (takes_data(status, node)) nodes.push_back(node);
  }
  return nodes;
}

Placement place_on(const ClusterClient& client, const std::vector<NodeId>& targets) {
  const auto are_apart = [&client](NodeId a, NodeId b) {
    return client.machine_name(a) != client.machine_name(b);
  };
  return {targets, targets, are_apart, random_id(),
          std::bind_front(&CopySets::apart, CopySets(client.cluster()))};
}

pb::JobSpec with_removals(pb::JobSpec spec, const RemovalLists* removals) {
  if (removals != nullptr && !removals->empty()) spec.set_removals_digest(removals->digest());
  return spec;
}

pb::JobSpec spec_of_load(const std::string& dataset, int64_t patience_ms) {
  pb::JobSpec spec;
  spec.set_input(dataset);
  spec.set_patience_ms(patience_ms);
  return spec;
}

// Empty if there is no such table yet, as when its first job is still ahead in the queue.
pb::TableView view_ranges(ClusterClient& client, const std::string& table) {
  pb::Request request;
  request.mutable_open_table()->set_name(table);
  request.mutable_open_table()->mutable_bounds();
  request.mutable_open_table()->set_wants_splitters(true);
  try {
    return client.ask<pb::TableView>(request);
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    return {};
  }
}

// Offers again while the leader has chunks checked, which takes as long as the dataset is large.
pb::Shortfall await_checks(const std::function<pb::Shortfall()>& offer) {
  using namespace std::chrono_literals;
  for (auto pause = 20ms;; pause = std::min(2 * pause, 2000ms)) {
    if (pb::Shortfall shortfall = offer(); !shortfall.is_checking()) return shortfall;
    std::this_thread::sleep_for(pause);
  }
}

// Offers again while some chunk has no holder that is up.
pb::Shortfall await_holders(const std::function<pb::Shortfall()>& offer, int64_t patience_ms) {
  for (const int64_t end_ms = steady_ms() + patience_ms;;
       std::this_thread::sleep_for(std::chrono::seconds(1))) {
    pb::Shortfall shortfall = await_checks(offer);
    if (std::ranges::count(shortfall.singles(), kNoNode, &pb::Shortfall::Single::holder) == 0)
      return shortfall;
    if (steady_ms() >= end_ms) {
      fail(Fault::kFailed,
           "both nodes that hold some of the input are down, so nothing was stored; see `prefixsort cluster "
           "status`, and send it again");
    }
  }
}

bool has_failed_disk(ClusterClient& client, NodeId node) {
  const pb::StatusReply status = fetch_status(client);
  return std::cmp_less(node, status.nodes_size()) &&
         status.nodes(static_cast<int>(node)).last().disk_failed();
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

Upload::Upload(ClusterClient& client, const pb::JobSpec& spec, const RemovalLists* removals,
               const UploadOptions& options)
    : client_(client),
      status_(fetch_status(client)),
      targets_(find_targets(client.cluster(), status_)),
      spec_(with_removals(spec, removals)),
      new_job_(new_job_id()),
      showing_(options.runs_on_node ? std::jthread() : show_loader(client, new_job_, spec.patience_ms())),
      job_(begin_load(client, new_job_, spec_, options.runs_on_node, options.ticket)),
      pin_(client, job_),
      placement_(place_on(client, targets_)) {
  patience_ms_ = static_cast<int64_t>(spec_.patience_ms());
  placement_.add_spares(undrained_nodes(client.cluster(), status_));
  if (!spec_.removals_digest().empty() && !is_repeat()) store_removals(*removals, options);
}

Upload::Upload(ClusterClient& client, std::string dataset, int64_t patience_ms)
    : Upload(client, spec_of_load(dataset, patience_ms), nullptr, {}) {
  dataset_ = std::move(dataset);
}

Totals Upload::totals() const {
  Totals totals = submit_.base_job() == 0 ? Totals() : to_totals(base_.files().input().totals());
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
    fail_load(client_, new_job_, error);
    throw;
  }
}

void Upload::store(InputPieces pieces, const UploadOptions& options) {
  if (is_repeat()) {
    streamed_ = total_lines(std::move(pieces), options.reading);
    return;
  }
  ChunkCutter cutter(std::move(pieces), {options.scratch, options.expected_bytes,
                                         kChunksPerNode * targets_.size(), options.reading, options.readers});
  run_or_fail([&] {
    const pb::Dataset stored =
        store_chunks(client_.network(), cutter, placement_,
                     {job_, options.threads, [this] { check(); }, options.stored, patience_ms_});
    for (const pb::Chunk& chunk : stored.chunks()) streamed_ += to_totals(chunk.totals());
    submit_.mutable_upload()->MergeFrom(stored);
  });
}

void Upload::store_lines(const LineBatches& batches, const UploadOptions& options) {
  std::mutex mutex;
  const auto next_batch = [&] {
    const std::lock_guard lock(mutex);
    return batches();
  };
  const ChunkSource chunks = [&](const std::function<void()>& check) {
    std::optional<NewChunk> chunk;
    for (; !chunk || chunk->file.totals().bytes < kMostChunkBytes / 4; check()) {
      const std::string lines = next_batch();
      if (lines.empty()) break;
      if (!chunk) chunk = {ChunkFile(options.scratch)};
      chunk->file.add(lines);
    }
    if (chunk) chunk->file.finish();
    return chunk;
  };
  run_or_fail([&] { store_chunks_of(chunks, options); });
}

void Upload::store_chunks_of(const ChunkSource& chunks, const UploadOptions& options) {
  submit_.mutable_upload()->MergeFrom(store_chunks(
      client_.network(), chunks, placement_,
      {.job = job_, .threads = options.threads, .check = [this] { check(); }, .patience_ms = patience_ms_}));
}

void Upload::fetch_base() {
  pb::Request request;
  if (dataset_.empty()) {
    *request.mutable_get_base_files() = spec_;
  } else {
    request.set_get_dataset_files(dataset_);
  }
  if (!spec_.merge()) request.set_for_load(job_);
  base_ = client_.ask<pb::BaseFiles>(request);
  if (base_.files().rules() != kReadingRules) base_.Clear();
  if (base_.job() == 0) base_.mutable_files()->set_secret(KeyedHash::new_secret());
  if (spec_.merge()) base_.mutable_files()->clear_files();
}

// The base's secret serves for files that are added to its own, so that later loads can compare all of them.
const std::string& Upload::choose_lineage() {
  const bool extends = spec_.merge() || submit_.base_job() != 0;
  submit_.mutable_files()->set_secret(extends ? base_.files().secret() : KeyedHash::new_secret());
  submit_.mutable_files()->set_rules(kReadingRules);
  submit_.mutable_files()->set_generation(extends ? base_.files().generation() + 1 : 1);
  return submit_.files().secret();
}

void Upload::list_files(const pb::FileDigests& digests) {
  for (const pb::FileDigests::Part& part : digests.parts()) {
    if (!is_void(part.file())) *submit_.mutable_files()->add_files() = part.file();
  }
}

void Upload::store_files(const std::vector<FixedFile>& inputs, UploadOptions options) {
  if (is_repeat()) {
    spec_.set_upload_digest(digest_files(inputs, options.threads));
    try {
      begin_load(client_, new_job_, spec_);
    } catch (const Error& error) {
      if (error.fault() != Fault::kTaken) throw;
      spec_.clear_upload_digest();
      store(open_fixed(inputs), options);
    }
    return;
  }
  NewFiles files;
  run_or_fail([&] {
    fetch_base();
    files = find_new_files(base_, inputs, options.threads);
    // Input is known by its lines, however it comes.
    if (!spec_.request_id().empty() && files.base_job != 0)
      streamed_ += total_known_lines(base_.files().input(), files.known, options.threads);
  });
  submit_.set_base_job(files.base_job);
  options.reading.secret = choose_lineage();
  DigestList digests(options.reading.secret, inputs.size() > most_files(client_.cluster()));
  options.reading.take_digest = [&](const PieceDigest& file) { digests.add(file); };
  options.expected_bytes = files.bytes;
  if (!files.files.empty()) store(open_fixed(files.files), options);
  list_files(digests.finish());
}

void Upload::store_removals(const RemovalLists& lists, const UploadOptions& options) {
  spec_.set_removals_digest(lists.digest());
  run_or_fail([&] {
    pb::TableView table =
        spec_.merge() && lists.is_long() ? view_ranges(client_, spec_.table()) : pb::TableView();
    if (!lists.goes_by_range(table.summary())) table.Clear();
    store_chunks_of(lists.chunks(std::move(table)), options);
    // A post removes only the lines that its own replace.
    if (!spec_.merge() || spec_.has_append()) return;
    const uint64_t most_bytes = most_mark_bytes(client_.cluster().memory_bytes);
    *submit_.mutable_new_marks() =
        stage_marks(client_, job_, lists.marks(fetch_mark_secret(client_, spec_.table()), most_bytes));
  });
}

void Upload::store_local(const std::vector<std::string>& patterns, std::string_view nodes,
                         std::function<void(const std::string&)> waiting) {
  waiting_ = std::move(waiting);
  run_or_fail([&] {
    // The leader's file says which nodes have input, since this host's may be out of date.
    pb::Request request;
    request.mutable_exchange_config()->mutable_claim()->set_revision(0);
    const ClusterFile cluster = ClusterFile::parse(
        client_.cluster().path, client_.ask<pb::ConfigExchange>(request).bundle().cluster_file());
    std::vector<std::string> names;
    for (const NodeConfig& node : cluster.nodes) names.push_back(node.name);
    gather_local(patterns, select_nodes(names, cluster.without_retired(std::string(nodes))));
  });
}

// A call stays open while its node is silent. One that breaks is made again once the node answers and
// has a disk.
void Upload::call_nodes(std::map<NodeId, pb::Request> requests, const TakeReply& take) {
  const auto nodes = std::views::keys(requests);
  StallWatch stalls(client_.network(), {nodes.begin(), nodes.end()});
  const bool lists = !requests.empty() && requests.begin()->second.has_list_input();
  stalls.needs.set_disk(true);
  stalls.needs.set_listing(lists);
  stalls.needs.set_input(!lists);
  std::map<NodeId, int64_t> told_ms;
  stalls.on_silence = [&](NodeId node, const Error& error) {
    const int64_t heard_ms = stalls.heard_ms(node);
    if (steady_ms() - heard_ms >= patience_ms_) {
      fail(Fault::kFailed,
           "node {} is down, and did not return within {} ({}); start it, or name the nodes that hold input "
           "with --nodes",
           client_.node_name(node), format_duration(patience_ms_), error.what());
    }
    if (std::exchange(told_ms[node], heard_ms) != heard_ms) waiting_(client_.node_name(node));
  };
  Calls calls(client_.network(), [&] {
    check();
    stalls.check();
  });
  std::map<NodeId, int64_t> broken_ms;  // of the calls that are not open
  std::map<NodeId, uint8_t> breaks;
  std::map<NodeId, int64_t> disk_failed_ms;
  // A disk may only be full, or else the leader will soon hear that it has failed.
  constexpr int64_t kNoticeMs = 8'000;
  std::map<NodeId, Error> unconfirmed;
  for (const NodeId node : nodes) broken_ms[node] = 0;
  while (!requests.empty()) {
    std::erase_if(disk_failed_ms, [&](const auto& entry) {
      const NodeId node = entry.first;
      if (stalls.heard_ms(node) <= broken_ms.at(node)) return false;
      const bool has_failed = has_failed_disk(client_, node);
      if (has_failed && unconfirmed.erase(node) > 0) waiting_(client_.node_name(node));
      if (unconfirmed.contains(node)) {
        if (steady_ms() - entry.second >= std::min(kNoticeMs, patience_ms_))
          throw Error(unconfirmed.at(node));
      } else if (!has_failed) {
        return true;
      } else if (steady_ms() - entry.second >= patience_ms_) {
        fail(Fault::kFailed,
             "gave up after {}: the disk of {} has failed or is not mounted; mend it, or name the nodes that "
             "hold input with --nodes",
             format_duration(patience_ms_), client_.node_name(node));
      }
      broken_ms[node] = steady_ms();
      return false;
    });
    std::erase_if(broken_ms, [&](const auto& entry) {
      const NodeId node = entry.first;
      if (stalls.heard_ms(node) <= entry.second) return false;
      if (requests[node].has_load_local())
        requests[node].mutable_load_local()->set_earlier_tries(breaks[node]);
      calls.start(node, node, requests[node], {{job_, Counter::kLoad, false, breaks[node] > 0}});
      return true;
    });
    const std::optional<Calls::Finished> finished = calls.next_within(kLeaderTickMs);
    if (!finished) continue;
    const auto node = static_cast<NodeId>(finished->tag);
    if (const std::optional<Error>& error = finished->reply.error) {
      if (error->fault() == Fault::kDisk) {
        disk_failed_ms[node] = steady_ms();
        unconfirmed.insert_or_assign(node, *error);
      } else if (error->fault() != Fault::kUnreachable) {
        throw Error(*error);
      }
      if (++breaks[node] == UINT8_MAX) throw Error(*error);
      broken_ms[node] = steady_ms();
      continue;
    }
    take(node, finished->reply.body);
    stalls.release(node);
    requests.erase(node);
  }
}

void Upload::leave_out_known(FileMatcher& matcher, pb::SortSplits files, Listings& listings) {
  files.set_secret(matcher.base().secret());
  std::map<NodeId, pb::Request> requests;
  for (const pb::FileListing& listing : matcher.guess(listings)) {
    *files.mutable_listing() = listing;
    *requests[listing.node()].mutable_digest_splits() = files;
  }
  try {
    call_nodes(requests, [&](NodeId node, const std::string& body) {
      matcher.add(parse<pb::FileDigests>(body), node);
    });
  } catch (const Error& error) {
    // A new leader calls off the nodes' tasks, and all files are then loaded.
    if (error.fault() != Fault::kCancelled) throw;
  }
  if (matcher.mark_known(listings)) submit_.set_base_job(base_.job());
}

void Upload::gather_local(const std::vector<std::string>& patterns, const Ids& origins) {
  const ClusterFile& cluster = client_.cluster();
  if (static_cast<size_t>(status_.nodes_size()) > cluster.nodes.size()) {
    fail(Fault::kFailed, "{} lacks some of the nodes; fetch the current cluster file", cluster.path.string());
  }
  const std::vector<NodeId> nodes(origins.begin(), origins.end());
  fetch_base();
  const uint64_t most = most_files(cluster);
  FileMatcher matcher(base_.files(), most);
  pb::ListInput list;
  list.mutable_patterns()->Assign(patterns.begin(), patterns.end());
  list.set_local(true);
  matcher.prepare(list);
  LocalSurvey survey(list, nodes);
  for (int64_t still_ms = steady_ms(); !survey.wanted().empty();) {
    if (survey.unrest().empty()) still_ms = steady_ms();
    if (steady_ms() - still_ms > patience_ms_)
      fail(Fault::kFailed, "gave up after {}: {}", format_duration(patience_ms_), survey.unrest());
    std::map<NodeId, pb::Request> round;
    for (const auto& [node, wanted] : survey.wanted()) *round[node].mutable_list_input() = wanted;
    call_nodes(round, [&](NodeId node, const std::string& body) {
      auto listed = parse<pb::ListedInput>(body);
      if (!listed.unmatched().empty())
        throw Error(Fault::kBadInput, describe_unmatched(listed.unmatched(), {cluster.nodes[node].name}));
      survey.take(node, std::move(listed));
    });
  }
  Listings& listings = survey.listings();
  std::map<NodeId, pb::Request> requests;
  uint64_t count = 0;
  for (const auto& [node, listed] : listings) count += listed.listing().files();

  pb::SortSplits files;
  files.mutable_patterns()->Assign(patterns.begin(), patterns.end());
  files.set_input_kind(pb::INPUT_LOCAL);
  leave_out_known(matcher, files, listings);
  files.set_secret(choose_lineage());
  const CopySets copy_sets(cluster);
  for (const NodeId node : nodes) {
    pb::LoadLocal& load = *requests[node].mutable_load_local();
    load.set_job(job_);
    load.set_patience_ms(patience_ms_);
    *load.mutable_files() = files;
    pb::FileListing& listing = *load.mutable_files()->mutable_listing() = listings[node].listing();
    listing.set_generation(submit_.files().generation());
    listing.set_sums(count > most);
    add_partners(cluster, copy_sets, targets_, node, load);
  }
  std::map<NodeId, pb::Loaded> loads;
  call_nodes(requests, [&](NodeId node, const std::string& body) { loads[node] = parse<pb::Loaded>(body); });
  for (const auto& [node, load] : loads) {
    submit_.mutable_upload()->mutable_chunks()->MergeFrom(load.chunks());
    list_files(load.digests());
    unchecked_objects_ += load.digests().unchecked_objects();
  }
}

void Upload::hand_over(const std::function<pb::Shortfall()>& offer) {
  run_or_fail([&] {
    for (int round = 0; round < kCommitRounds; ++round) {
      const pb::Shortfall shortfall = await_holders(offer, patience_ms_);
      if (shortfall.singles().empty()) return;
      Placement placement = place_on(client_, find_targets(client_.cluster(), fetch_status(client_)));
      copy_again(
          client_.network(), shortfall, placement,
          {.job = job_, .threads = kCopyThreads, .check = [this] { check(); }, .patience_ms = patience_ms_});
    }
    fail(Fault::kFailed,
         "the input is not on two machines: nodes keep failing; see `prefixsort cluster status`");
  });
}

void Upload::commit() {
  pb::Request request;
  request.mutable_commit_load()->set_job(job_);
  request.mutable_commit_load()->set_name(dataset_);
  request.mutable_commit_load()->set_base_job(submit_.base_job());
  *request.mutable_commit_load()->mutable_files() = submit_.files();
  *request.mutable_commit_load()->mutable_dataset() = submit_.upload();
  hand_over([&] { return client_.ask<pb::Shortfall>(request, {.patience_ms = kHandOverPatienceMs}); });
}

uint64_t Upload::submit() {
  if (!spec_.request_id().empty() && spec_.upload_digest().empty() && spec_.input_kind() == pb::INPUT_UPLOAD)
    spec_.set_upload_digest(fmt::format("{} {:x}", streamed_.bytes, streamed_.digest));
  // Asked again with the digest, the leader refuses a repeat whose input differs.
  if (is_repeat()) {
    const uint64_t job = begin_load(client_, new_job_, spec_);
    if (job == new_job_) fail(Fault::kFailed, "the job with this --request-id is no longer known; try again");
    return job;
  }
  submit_.set_job(job_);
  *submit_.mutable_spec() = spec_;
  pb::Accepted accepted;
  hand_over([&] { return (accepted = offer_job(client_, submit_)).shortfall(); });
  return accepted.job();
}

}  // namespace prefixsort
