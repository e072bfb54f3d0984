// Seeded chains of nights, merges, rollbacks, cancellations and readers on one table, among faults. The real
// leader plans each night, and every version is compared with what the test knows that it must hold.
#include "job/budget/tally.h"
#include "job/versions.h"
#include "simulation/faults.h"
#include "simulation/real_disk.h"
#include "simulation/seeded_process.h"
#include "simulation/test_seeds.h"

namespace prefixsort {
namespace {

enum class Night : uint8_t {
  kRewritten,
  kAppended,
  kMerged,
  kUnchanged,
  kAllNew,
  kFromScratch,
  kTinyMerge,
  kAppend
};

// What chance alone seldom brings about.
enum class Extra : uint8_t { kNone, kTinyMerges, kCancellations, kRealStorage };

// How often each thing has happened, over all seeds.
using Tallies = std::map<std::string, size_t>;

class Chain {
 public:
  Chain(uint64_t seed, Tallies& seen, Extra extra = Extra::kNone) : seen_(seen), extra_(extra), time_(seed) {
    nodes_.set_costs({0, 5, 400, 100, 300, count_ % 3 == 0 ? 2000 : 100});
    cluster_.set_jitter(time_.below(2) == 0 ? 0 : 20);
  }

  void run() {
    constexpr int64_t kSpanMs = 40'000;
    cluster_.want_copies(copies_);
    cluster_.elect(0);
    submit(Night::kAllNew);
    for (uint64_t left = 3 + time_.below(8); left > 0; --left)
      time_.after(time_.between_ms(0, kSpanMs), [this] { act(); });
    for (uint64_t left = time_.below(9); left > 0; --left)
      time_.after(time_.between_ms(0, kSpanMs), [this] { strike(); });
    for (uint64_t left = extra_ == Extra::kTinyMerges ? 12 : 0; left > 0; --left) {
      time_.after(time_.between_ms(0, kSpanMs), [this] {
        ++acts_;
        submit(Night::kTinyMerge);
      });
    }
    for (uint64_t left = extra_ == Extra::kCancellations ? 2 : 0; left > 0; --left) {
      time_.after(time_.between_ms(0, kSpanMs - 1000), [this] {
        ++acts_;
        submit(static_cast<Night>(time_.below(6)));
        time_.after(time_.between_ms(0, 1000), [this] { cancel_last_job(); });
      });
    }
    if (extra_ == Extra::kRealStorage) plan_storage_events(kSpanMs);
    // Readers go on for a while, and then their pins must lapse.
    const int64_t limit_ms = kSpanMs + (2 * RandomFaults::kLongestMs) + kReadingMs + kPinMs + 120'000;
    std::string mess = "the chain has not ended";
    for (int64_t next_look_ms = kSpanMs; !mess.empty(); time_.step()) {
      if (time_.now_ms() < next_look_ms) continue;
      next_look_ms += 1000;
      mess = find_mess();
      ASSERT_LT(time_.now_ms(), limit_ms) << "no progress: " << mess << "\n" << cluster_.last_log_lines();
    }
    for (const pb::Table::Version& version : table().versions())
      EXPECT_TRUE(judge_.survives_any_one_loss(version.job()));
  }

 private:
  static constexpr uint64_t kBuckets = 256;
  static constexpr int64_t kReadingMs = 45'000;
  struct Job {
    Buckets input;
    bool merge = false;
    bool cancelled = false;
    bool ended = false;
  };

  const pb::Table& table() {
    static const pb::Table none;
    return cluster_.records().tables().contains("table") ? cluster_.records().table("table") : none;
  }

  void plan_storage_events(int64_t span_ms) {
    const auto up_to = [&](uint64_t most, const std::function<void()>& event) {
      for (uint64_t left = time_.below(most + 1); left > 0; --left)
        time_.after(time_.between_ms(0, span_ms), event);
    };
    up_to(4, [this] { ++seen_[std::string(faults_.strike_storage())]; });
    up_to(40, [this] {
      const NodeId node = faults_.any_node();
      if (nodes_[node].answers())
        seen_["compactions"] += dynamic_cast<RealDisk&>(nodes_[node].disk).compact();
    });
    up_to(1, [this] { cluster_.name_racks(2 + time_.below(2)); });
    // By then most files have lain unread for a while, and new racks have copies move beside the rotten ones.
    time_.after(time_.between_ms(span_ms / 2, span_ms), [this] {
      ++seen_[std::string(faults_.rot())];
      if (time_.below(2) == 0) cluster_.name_racks(2 + time_.below(2));
    });
    up_to(12, [this] {
      ++acts_;
      submit(Night::kAppend);
    });
  }

  // ---- Clients ----

  // Tonight's keys are in one of several disjoint sets of buckets.
  Buckets new_keys(uint64_t one_in, uint64_t bytes) {
    Buckets keys;
    for (uint64_t bucket = 0; bucket < kBuckets; ++bucket) {
      const uint64_t size = (bytes / 2) + time_.below(bytes);
      if (time_.below(one_in) == 0)
        keys[(bucket << 8) + key_set_] = {1 + (size / 100), size, time_.below(UINT64_MAX)};
    }
    return keys;
  }

  std::vector<Buckets> files_for(Night night) {
    const uint64_t bucket_bytes = count_ * (uint64_t{8} << 20) / kBuckets;
    // Some additions flood one range, which is then split.
    const auto additions = [&] {
      return time_.below(4) == 0 ? new_keys(64, 40 * bucket_bytes) : new_keys(16, bucket_bytes / 4);
    };
    if (night == Night::kMerged) return {additions()};
    if (night >= Night::kTinyMerge) return {new_keys(time_.below(2) == 0 ? 128 : 16, 60)};
    if (night == Night::kAppended) files_.push_back(additions());
    if (night == Night::kRewritten) {
      for (const auto& [bucket, totals] : new_keys(16, bucket_bytes)) files_.front()[bucket] = totals;
    }
    if (night == Night::kAllNew) {
      ++key_set_;
      files_ = {new_keys(1, bucket_bytes)};
    }
    return files_;
  }

  void submit(Night night) {
    const uint64_t id = 100 + jobs_.size();
    const std::vector<Buckets> files = files_for(night);
    Job& job = jobs_[id] = {.merge = night == Night::kMerged || night >= Night::kTinyMerge};
    for (const Buckets& file : files) add_buckets(job.input, file);
    nodes_.set_input(id, {files, uint64_t{64} * count_, 0.3});
    pb::JobSpec spec = spec_of(pb::INPUT_SHARED);
    spec.set_merge(job.merge);
    spec.set_from_scratch(night == Night::kFromScratch);
    spec.set_keep(keep_);
    spec.set_discard_appended(true);
    spec.set_mirror(time_.below(2) == 0 ? pb::MIRROR_AFTER_COMMIT
                                        : static_cast<pb::MirrorMode>(time_.below(3)));
    ++open_requests_;
    const auto answered = [=, this](const Reply& reply) {
      --open_requests_;
      if (!reply.error) return;
      const Fault fault = reply.error->fault();
      EXPECT_TRUE(fault == Fault::kCancelled ? jobs_[id].cancelled
                                             : jobs_[id].merge && fault == Fault::kMissing)
          << reply.error->what();
      jobs_[id].ended = true;
    };
    if (night != Night::kAppend) return cluster_.submit(id, spec, answered);
    spec.mutable_append();
    cluster_.append(id, spec, answered);
  }

  void cancel_last_job() {
    pb::Request request;
    request.set_cancel_job(jobs_.rbegin()->first);
    jobs_.rbegin()->second.cancelled = true;
    cluster_.ask(request, [](const Reply&) {});
  }

  // However often the request is sent, and whatever becomes of the leader, it goes back once.
  void roll_back() {
    if (table().versions_size() < 2) return;
    const bool is_alone = open_requests_ == 0 && open_jobs().empty();
    const uint64_t before = current_version(table()).replaced();
    pb::Request request;
    request.mutable_rollback()->set_name("table");
    request.mutable_rollback()->set_discard_appended(true);
    request.mutable_rollback()->set_request(time_.below(UINT64_MAX));
    if (time_.below(2) == 0) cluster_.fail_next_write(true);
    ++open_requests_;
    cluster_.ask(request, [=, this, acts = acts_](const Reply& reply) {
      --open_requests_;
      if (reply.error) return;
      ++seen_[is_alone ? "rollbacks" : "rollbacks beside a job"];
      const auto list = parse<pb::VersionList>(reply.body);
      if (is_alone && acts == acts_ &&
          std::ranges::count(list.versions(), before, &pb::TableSummary::version) > 0)
        EXPECT_EQ(list.current(), before);
    });
  }

  void open_table() {
    pb::Request request;
    request.mutable_open_table()->set_name("table");
    cluster_.ask(request, [this](const Reply& reply) {
      if (reply.error) return;
      const auto view = parse<pb::TableView>(reply.body);
      const uint64_t job = view.summary().job();
      Buckets keys;
      for (const pb::RangeView& range : view.ranges()) add_buckets(keys, nodes_.keys_in(range.segment()));
      EXPECT_TRUE(keys == versions_.at(job).keys) << "a reader got other keys than job " << job << " had";
      readers_.insert(job);
      keep_pin(job, time_.now_ms() + kReadingMs);
    });
  }

  void keep_pin(uint64_t job, int64_t until_ms) {
    if (time_.now_ms() >= until_ms) {
      if (std::ranges::count(table().versions(), job, &pb::Table::Version::job) == 0)
        ++seen_["readers of dropped versions"];
      readers_.erase(readers_.find(job));
      return;
    }
    pb::Request request;
    request.set_pin(job);
    cluster_.ask(request, [=, this](const Reply& reply) {
      EXPECT_FALSE(reply.error) << "a version was cleared away under its reader";
      time_.after(kPinRenewalMs, [=, this] { keep_pin(job, until_ms); });
    });
  }

  void act() {
    ++acts_;
    const uint64_t kind = time_.below(14);
    if (kind < 9) return submit(static_cast<Night>(kind % 6));
    if (kind < 11) return roll_back();
    if (kind < 13) return open_table();
    cancel_last_job();
  }

  void strike() {
    if (time_.below(8) == 0) return cluster_.fail_next_write(time_.below(2) == 0);
    faults_.strike(true);
  }

  // ---- Checks ----

  void check_verdict(const pb::JobRecord& record, const JobMachine& machine) {
    Job& job = jobs_.at(record.id());
    EXPECT_FALSE(std::exchange(job.ended, true)) << "a job has one verdict";
    if (record.state() != pb::JOB_COMMITTED) {
      const bool rolled_back = job.merge && record.error().find("was rolled back") != std::string::npos;
      const bool has_no_table = job.merge && table().versions().empty();
      EXPECT_TRUE(record.state() == pb::JOB_CANCELLED ? job.cancelled : rolled_back || has_no_table)
          << record.error() << "\n"
          << cluster_.last_log_lines();
      ++seen_[rolled_back ? "merges stopped by a rollback" : "cancellations"];
      return;
    }
    const pb::Table::Version version = current_version(table());
    EXPECT_EQ(version.job(), record.id());
    EXPECT_EQ(version.number(), versions_.size() + 1);
    EXPECT_GT(record.sequence(), std::exchange(last_sequence_, record.sequence()))
        << "jobs commit in their order";
    Buckets expected = job.input;
    for (const auto& [id, earlier] : versions_) {
      // A row of appends is one version to a rollback.
      const bool is_base =
          record.is_append() ? id == record.base_job() : earlier.number == version.replaced();
      if (job.merge && is_base) add_buckets(expected, earlier.keys);
    }
    Buckets keys;
    const std::vector<FileKey> segments = judge_.segments_of(record.id());
    for (const FileKey& segment : segments) add_buckets(keys, nodes_.keys_in(to_name(segment)));
    EXPECT_TRUE(keys == expected) << "job " << record.id() << " has committed the wrong keys";
    EXPECT_TRUE(judge_.survives_any_one_loss(record.id())) << "at the commit of job " << record.id();
    if (machine.crashed(false).empty())
      EXPECT_LE(nodes_.sort_bytes(record.id()), sort_bound(nodes_.prefix_sum(totals_of(keys).bytes), count_));
    versions_[record.id()] = {version.number(), expected, segments};

    const JobSetting& setting = machine.setting();
    ++seen_[record.base_job() == 0   ? "first nights"
            : job.merge              ? "merges"
            : setting.extends_base() ? "appended nights"
                                     : "rewritten nights"];
    seen_["bases given up"] += setting.base && record.base_job() == 0 ? 1 : 0;
    seen_["shared segments"] += machine.scheduler()->shared_segments().size();
    const size_t layers = load_version(cluster_.records(), record.id()).manifest.layers().size();
    if (setting.plan && setting.plan->has_gaps()) {
      ++seen_[setting.inherited ? "inherited gaps" : "gaps"];
      ++seen_[layers == 1 ? "joined manifests" : (layers == 2 ? "two layers" : "more layers")];
    }
    seen_["layers of dead versions"] += cluster_.records().jobs_with("layer").size();
    seen_["inherited updates"] += setting.inherited && record.base_job() != 0 ? 1 : 0;
  }

  void check_deletion(const std::function<void()>& order) {
    std::set<uint64_t> needed(readers_.begin(), readers_.end());
    for (const pb::Table::Version& version : table().versions()) needed.insert(version.job());
    std::vector<FileKey> segments;
    for (const uint64_t job : needed)
      segments.insert(segments.end(), versions_.at(job).segments.begin(), versions_.at(job).segments.end());
    EXPECT_EQ(judge_.harm_of(order, segments, copies_), "") << "at " << time_.now_ms() << " ms";
    // The health that is kept up to date must be what a pass would find, since small merges commit on its
    // word.
    for (const uint64_t job : needed) {
      if (!cluster_.leader()->tables().has(job)) continue;
      KeptVersion& version = cluster_.leader()->tables().version(job);
      KeptVersion::Health due;
      for (size_t item = 0; item < version.items(); ++item) {
        due.unmirrored += version.assess(item).safety != Safety::kMirrored ? 1 : 0;
        due.at_risk += version.assess(item).safety >= Safety::kExposed ? 1 : 0;
      }
      EXPECT_EQ(version.health().unmirrored, due.unmirrored);
      EXPECT_EQ(version.health().at_risk, due.at_risk);
    }
  }

  Ids open_jobs() {
    Ids open;
    for (const auto& [id, record] : cluster_.records().jobs()) {
      if (record.state() <= pb::JOB_RUNNING) open.push_back(id);
    }
    return open;
  }

  // Though there are two with nodes that are not drained.
  bool is_in_one_rack(const FileKey& segment) {
    std::set<std::string> racks;
    std::set<std::string> holding;
    for (NodeId node = 0; node < count_; ++node) {
      const NodeConfig& config = cluster_.file().nodes[node];
      if (!config.drained) racks.insert(config.rack);
      if (nodes_[node].disk.files().contains(segment)) holding.insert(config.rack);
    }
    return racks.size() > 1 && holding.size() == 1;
  }

  // In the end, the disks and the catalogue hold the kept versions and nothing else. Nothing if that is so.
  std::string find_mess() {
    if (!faults_.healed() || open_requests_ > 0 || !readers_.empty()) return "clients or faults are at work";
    for (NodeId node = 0; node < count_; ++node) {
      if (!cluster_.is_up(node) || !cluster_.knows_life(node))
        return fmt::format("n{} has yet to report", node);
    }
    if (const Ids open = open_jobs(); !open.empty()) {
      pb::JobView view;
      if (const JobMachine* machine = cluster_.machine(open.front())) machine->describe_progress(view);
      return fmt::format("job {} is open: {}", open.front(), view.phase());
    }
    std::set<FileKey> segments;
    std::set<uint64_t> unmirrored;
    for (const pb::Table::Version& version : table().versions()) {
      const pb::JobRecord& record = cluster_.records().job(version.job());
      if (record.spec().mirror() == pb::MIRROR_NEVER && record.base_job() == 0)
        unmirrored.insert(record.id());
      if (!judge_.survives_any_one_loss(record.id())) return fmt::format("job {} is at risk", record.id());
      for (const FileKey& segment : versions_.at(record.id()).segments) {
        segments.insert(segment);
        if (!unmirrored.contains(record.id()) && judge_.machines_with(segment) != copies_)
          return fmt::format("a segment of job {} has {} copies", record.id(), judge_.machines_with(segment));
        if (!unmirrored.contains(record.id()) && is_in_one_rack(segment))
          return fmt::format("a segment of job {} is in one rack", record.id());
      }
    }
    const auto is_of_job = [](const pb::Table::Version& one) { return one.last_append() != one.number(); };
    if (std::ranges::count_if(table().versions(), is_of_job) > keep_ + (unmirrored.empty() ? 0 : 1))
      return "too many versions are kept";
    if (std::ssize(cluster_.records().jobs_with("plan")) != table().versions_size())
      return "a dead job's plan is kept";
    Ids layers = cluster_.records().jobs_with("layer");
    for (const pb::Table::Version& version : table().versions()) {
      const StoredVersion stored = load_version(cluster_.records(), version.job());
      for (const Manifest::Layer& layer : stored.manifest.layers()) std::erase(layers, layer.job);
    }
    if (!layers.empty()) return "a layer is kept that no manifest needs";
    for (NodeId node = 0; node < count_; ++node) {
      for (const auto& [file, info] : nodes_[node].disk.files()) {
        const bool is_needed = segments.contains(file) || info.name().kind() == pb::KIND_LAYER ||
                               unmirrored.contains(info.name().job());
        if (!is_needed || node == faults_.drained())
          return fmt::format("n{} keeps a file of kind {} of job {}", node,
                             static_cast<int>(info.name().kind()), info.name().job());
      }
    }
    return "";
  }

  struct Version {
    uint64_t number = 0;
    Buckets keys;
    std::vector<FileKey> segments;
  };

  Tallies& seen_;
  const Extra extra_;
  Timeline time_;
  const uint32_t count_ = 3 + time_.below(6);
  const uint32_t keep_ = 1 + time_.below(3);
  const std::unique_ptr<SeededProcess> real_ =
      extra_ == Extra::kRealStorage ? std::make_unique<SeededProcess>(time_) : nullptr;
  SimulatedNodes nodes_{time_, count_, static_cast<uint32_t>(3 + time_.below(count_ - 2)),
                        real_ ? real_->folder() : Path()};
  // A drain must leave enough machines.
  const size_t copies_ = real_ && nodes_.machines() > 3 && keep_ == 2 ? 3 : 2;
  SimulatedCluster cluster_{
      time_,
      nodes_,
      uint64_t{256} << 20,
      {.ended = [this](const auto& record, const auto& machine) { check_verdict(record, machine); },
       .deleting = [this](const auto& order) { check_deletion(order); }}};
  SurvivalJudge judge_{nodes_, cluster_};
  RandomFaults faults_{time_, nodes_, cluster_, judge_};
  std::vector<Buckets> files_;
  uint64_t key_set_ = 0;
  std::map<uint64_t, Job> jobs_;
  std::map<uint64_t, Version> versions_;  // all that were ever committed, by job
  std::multiset<uint64_t> readers_;       // the jobs whose versions they read
  uint64_t last_sequence_ = 0;
  unsigned open_requests_ = 0;
  unsigned acts_ = 0;
};

// In shards, which run side by side under the sanitizers.
constexpr uint64_t kShards = 5;
class ChainsOfNights : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Simulation, ChainsOfNights, testing::Range(uint64_t{0}, kShards));

TEST_P(ChainsOfNights, EveryVersionIsRightAndSafeAndThenClearedAway) {
  Tallies seen;
  for_each_seed(500, [&](uint64_t seed) {
    if (seed % kShards == GetParam()) Chain(seed, seen).run();
  });
  for (const char* event :
       {"first nights", "rewritten nights", "appended nights", "merges", "bases given up", "shared segments",
        "inherited updates", "rollbacks", "rollbacks beside a job", "readers of dropped versions"})
    EXPECT_GT(seen[event], 2U) << "the chains no longer lead to " << event;
  for (const auto& [event, count] : seen) RecordProperty(event, static_cast<int>(count));
}

TEST_P(ChainsOfNights, SoAreThoseWhoseJobsAreCancelledAsTheyRun) {
  Tallies seen;
  for_each_seed(100, [&](uint64_t seed) {
    if (seed % kShards == GetParam()) Chain(seed, seen, Extra::kCancellations).run();
  });
  EXPECT_GT(seen["cancellations"], 2U);
}

TEST_P(ChainsOfNights, SoAreThoseOfMergesThatLeaveMostRangesAlone) {
  Tallies seen;
  for_each_seed(250, [&](uint64_t seed) {
    if (seed % kShards == GetParam()) Chain(seed, seen, Extra::kTinyMerges).run();
  });
  for (const char* event :
       {"gaps", "inherited gaps", "joined manifests", "more layers", "layers of dead versions"})
    EXPECT_GT(seen[event], 2U) << "the chains no longer lead to " << event;
}

TEST_P(ChainsOfNights, SoAreThoseOnTheRealStoreAndKeepers) {
  Tallies seen;
  for_each_seed(100, [&](uint64_t seed) {
    if (seed % kShards == GetParam()) Chain(seed, seen, Extra::kRealStorage).run();
  });
  for (const char* event :
       {"losses of etcd", "rot on a running node", "rot on a stopped node", "compactions"})
    EXPECT_GT(seen[event], 0U) << "the chains no longer lead to " << event;
  for (const auto& [event, count] : seen)
    RecordProperty(event.empty() ? "nothing to rot" : event, static_cast<int>(count));
}

}  // namespace
}  // namespace prefixsort
