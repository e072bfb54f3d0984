#include "leader/tables/table_manager.h"

#include <algorithm>
#include <ranges>

#include "base/haste.h"
#include "exchange/planning/plan.h"
#include "job/copies/deletion_guard.h"
#include "job/live_edit.h"
#include "job/versions.h"
#include "leader/jobs/counting.h"

namespace prefixsort {
namespace {

constexpr size_t kReportsKept = 256;
constexpr int64_t kLongestRestMs = 2'000;  // a pass may have waited for the catalogue

using RepairLevel = ReplicaRepairer::RepairLevel;

pb::MirrorState mirror_state_at_commit(const pb::JobRecord& job) {
  if (job.spec().mirror() == pb::MIRROR_BEFORE_COMMIT || job.base_job() != 0) return pb::MIRROR_STATE_DONE;
  return job.spec().mirror() == pb::MIRROR_NEVER ? pb::MIRROR_STATE_OFF : pb::MIRROR_STATE_RUNNING;
}

// Its size does not grow with the cluster, so it can be kept for good.
pb::Report abridged(pb::Report report) {
  pb::NodeCounts all;
  all.mutable_sent()->Resize(kCounters, 0);
  for (const pb::NodeCounts& life : report.nodes()) {
    for (int at = 0; at < std::min<int>(life.sent_size(), kCounters); ++at)
      all.set_sent(at, all.sent(at) + life.sent(at));
    all.set_repeated_bytes(all.repeated_bytes() + life.repeated_bytes());
  }
  // Only those are left that say whose bytes are unknown.
  auto& lives = *report.mutable_nodes();
  lives.erase(std::remove_if(lives.begin(), lives.end(), std::not_fn(&pb::NodeCounts::lost)), lives.end());
  for (pb::NodeCounts& life : lives) {
    life.clear_sent();
    life.clear_repeated_bytes();
  }
  *report.add_nodes() = all;
  report.clear_node_inputs();
  report.set_abridged(true);
  return report;
}

bool is_kept_version(const Records& records, const pb::JobRecord& job) {
  const pb::Table table = records.table_or_empty(job.spec().table());
  return std::ranges::count(table.versions(), job.id(), &pb::Table::Version::job) > 0;
}

// Only a delta says what it rests on, so a lost one may need any segment of an earlier version.
bool may_rest_on(const pb::JobRecord& version, const pb::JobRecord& other) {
  const bool is_forgotten = other.submitted_unix_ms() == 0;
  return is_forgotten ||
         (other.state() == pb::JOB_COMMITTED && other.spec().table() == version.spec().table() &&
          other.version() < version.version());
}

}  // namespace

// Pins live in the leader's memory, so a new leader gives all loaders time to renew theirs.
TableManager::TableManager(LeaderContext& context)
    : context_(context),
      rebalancer_(context.world, context.files,
                  {.live_files = [this] { return live_files(); },
                   .is_in_use = std::bind_front(&TableManager::bars_moves, this),
                   .run =
                       [this](uint64_t job, NodeCommand command) {
                         if (has(job)) kept(job).recount_due = true;
                         context_.registry.run(job, std::move(command), scope_, "move_failed");
                       },
                   .remove = std::bind_front(&TableManager::remove, this),
                   .are_apart =
                       [this] {
                         return std::ranges::all_of(
                             kept_, [](auto& one) { return one.second.repairer.health().not_apart == 0; });
                       },
                   .appends = std::bind_front(&TableManager::jobs_building_on, this),
                   .later_files =
                       [this](uint64_t job) {
                         std::vector<pb::FileName> names;
                         const StoredVersion* later = edited_since(job);
                         for (size_t range = 0; later != nullptr && range < later->items(); ++range)
                           names.push_back(later->file(range));
                         return names;
                       }}) {
  for (const auto& [job, record] : context.records.jobs()) {
    if (record.state() == pb::JOB_LOADING) pin(job);
  }
}

TableManager::Kept& TableManager::kept(uint64_t job) {
  if (const auto found = kept_.find(job); found != kept_.end()) return found->second;
  const pb::JobRecord& record = context_.records.job(job);
  const auto chunks = record.has_spec() ? std::nullopt : context_.records.get<pb::Dataset>("chunks", job);
  StoredVersion subject = chunks ? StoredVersion{record} : load_version(context_.records, job, &layers_);
  if (chunks) subject.dataset = *chunks;
  for (const uint64_t maker : subject.manifest.jobs()) subject.files[maker] = &context_.files.of_job(maker);
  const auto report = context_.records.get<pb::Report>("report", job);
  const bool recorded = !report || report->mirrored_ms() != 0;
  ReplicaRepairer repairer(std::move(subject), context_.world, context_.files.of_job(job), &context_.files);
  Kept entry{
      .repairer = std::move(repairer), .mirror_recorded = recorded, .since_ms = context_.host.steady_ms()};
  return kept_.emplace(job, std::move(entry)).first->second;
}

bool TableManager::is_stored(uint64_t job) const {
  const Records& records = context_.records;
  return has(job) || records.has("manifest", job) ||
         (records.has("chunks", job) && !records.job(job).has_spec());
}

TableManager::Kept* TableManager::upload(uint64_t job) {
  const pb::JobRecord& record = context_.records.job(job);
  if (record.state() > pb::JOB_RUNNING || !record.has_spec()) return nullptr;
  if (const auto found = uploads_.find(job); found != uploads_.end()) return &found->second;
  auto chunks = context_.records.get<pb::Dataset>("chunks", job);
  if (!chunks) return nullptr;
  StoredVersion subject{record};
  subject.dataset = std::move(*chunks);
  subject.is_upload = true;
  ReplicaRepairer repairer(std::move(subject), context_.world, context_.files.of_job(job));
  return &uploads_.emplace(job, Kept{std::move(repairer)}).first->second;
}

std::vector<ReplicaRepairer*> TableManager::inputs_of(const pb::JobRecord& job) {
  std::vector<ReplicaRepairer*> inputs;
  if (Kept* own = upload(job.id())) inputs.push_back(&own->repairer);
  Ids read = context_.records.loads_of(job);
  read.push_back(job.base_job());
  for (const uint64_t other : read) {
    if (is_stored(other)) inputs.push_back(&repairer(other));
  }
  return inputs;
}

// Every deletion passes through here.
std::vector<PlacedFile> TableManager::allowed_of(const std::vector<PlacedFile>& files) {
  DeletionGuard guard(context_.world, context_.files, files);
  for (auto& [version, entry] : kept_) guard.spare_for(entry.repairer);
  for (const FileKey& file : guard.spared())
    context_.host.log("deletion_refused", "{} would be left with too few copies", describe(to_name(file)));
  return guard.allowed();
}

void TableManager::remove(uint64_t job, const std::vector<PlacedFile>& files) {
  context_.inventories.remove(allowed_of(files), clearing_charge(context_.records.job(job)));
}

void TableManager::remove_garbage(uint64_t job, Charge charge) {
  context_.inventories.remove(allowed_of(repairer(job).take_garbage(rebalancer_.in_transit())), charge);
}

void TableManager::advance(int64_t now_ms, Jobs jobs) {
  const bool settled =
      now_ms - context_.registry.last_loss_ms() >= kRepairDelayMs || context_.registry.complete();
  const uint64_t world_version = context_.world.version;
  if (std::get<0>(seen_) != world_version) disturbed_ms_ = now_ms;
  const Inputs inputs(world_version, context_.files.version(), context_.records.version(), settled);
  has_work_ |= pins_.age(now_ms);
  has_work_ |= std::exchange(seen_, inputs) != inputs || jobs_ != jobs;
  jobs_ = std::move(jobs);
  if (now_ms < rest_until_ms_) return;
  const int64_t began_ms = context_.host.steady_ms();
  // A mirror stops yielding to jobs by the clock alone.
  if (std::exchange(has_work_, false) || now_ms - tended_ms_ > kYieldToJobsMs / 60) tend_all(now_ms, settled);
  rebalance(now_ms, settled);
  // Passes over all ranges take at most half of the leader's time, however slow its core.
  if (const int64_t took_ms = context_.host.steady_ms() - began_ms; took_ms > kLeaderTickMs)
    rest_until_ms_ = began_ms + took_ms + std::min(took_ms, kLongestRestMs);
}

void TableManager::tend_all(int64_t now_ms, bool settled) {
  tended_ms_ = now_ms;
  is_repairing_ = false;
  if (std::exchange(may_drop_versions_, false)) drop_old_versions();
  // After the last write that could drop a version.
  for (const auto& [opening, ago_ms] : context_.records.term().take_opened()) {
    if (opening.job == 0) {  // the keepers may have forgotten which
      for (const uint64_t job : context_.records.jobs_with("manifest")) pins_.renew_as_of(job, ago_ms);
    }
    if (context_.records.has("manifest", opening.job)) pins_.renew_as_of(opening.job, ago_ms, opening.reader);
    inherited_pins_.note_reader(opening.job);
  }
  const RepairLevel most = settled ? RepairLevel::kFull : RepairLevel::kReadable;
  std::set<uint64_t> needed = jobs_.open;
  for (const auto& [name, table] : context_.records.tables()) {
    for (const pb::Table::Version& version : table.versions()) needed.insert(version.job());
    tend_versions(table, most, now_ms);
  }
  for (const auto& [name, job] : context_.records.datasets()) {
    for (const uint64_t load : context_.records.loads_in(job)) {
      needed.insert(load);
      tend(kept(load), most, now_ms);
    }
  }
  // What an accepted job or a client reads stays as safe as a table, whether it has a name or not.
  const RepairLevel safe = std::min(most, RepairLevel::kSafe);
  std::erase_if(uploads_, [&](const auto& entry) {
    return !jobs_.open.contains(entry.first) || upload(entry.first) == nullptr;
  });
  for (const uint64_t job : jobs_.open) {
    if (Kept* entry = upload(job)) tend(*entry, safe, now_ms);
  }
  for (const uint64_t job : jobs_.read) {
    if (needed.insert(job).second && is_stored(job))
      tend(kept(job), jobs_.updated.contains(job) && settled ? RepairLevel::kWhole : safe, now_ms);
  }
  inherited_pins_.save(needed);
  for (const auto& [job, at_ms] : pins_.all()) {
    for (const uint64_t held : context_.records.loads_in(job)) {
      if (needed.insert(held).second && has(held)) tend(kept(held), safe, now_ms);
    }
  }
  finish_shared_work(needed, now_ms);
  for (const uint64_t job : rebalancer_.payers()) {
    if (edited_since(job) != nullptr) needed.insert(job);
  }
  salvage_layers();
  // Clearing away calls every node, and should not hold up a last count that a client waits for.
  const bool is_counting = std::ranges::any_of(jobs_.open, [&](uint64_t job) {
    return context_.records.job(job).state() == pb::JOB_COMMITTED && !context_.records.job(job).is_append();
  });
  if (now_ms < next_clearing_ms_ + (is_counting ? 2 * kLongestRestMs : 0)) {
    has_work_ = true;
    return;
  }
  next_clearing_ms_ = now_ms + 250;
  clear_away(needed);
}

// An append replaces a version sooner than a large copy or check ends. That version then starts no more
// copies, but stays until its work has ended, and the current one has built on it.
void TableManager::finish_shared_work(std::set<uint64_t>& needed, int64_t now_ms) {
  std::erase_if(busy_versions_, [&](uint64_t job) {
    if (!has(job)) return true;
    ReplicaRepairer& version = repairer(job);
    const auto table = context_.records.tables().find(version.subject().record.spec().table());
    if (table == context_.records.tables().end()) return true;
    ReplicaRepairer& current = repairer(current_version(table->second).job());
    const bool is_of_use = version.is_busy() || version.has_layers_for(current);
    if (is_of_use && is_live_edit(current.subject().record) && needed.insert(job).second)
      tend(kept(job), RepairLevel::kReadable, now_ms);
    return !is_of_use && &version != &current;
  });
}

ReplicaRepairer::Underway TableManager::work_beside(const StoredVersion& version) {
  ReplicaRepairer::Underway underway;
  for (const uint64_t job : busy_versions_) {
    if (job != version.record.id() && has(job)) repairer(job).add_shared_work(version, underway);
  }
  return underway;
}

TableManager::Losses TableManager::tables_with_losses() {
  Losses tables;
  for (auto& [job, entry] : kept_) {
    const StoredVersion& version = entry.repairer.subject();
    if (!version.is_table() || entry.repairer.health().unreadable == 0) continue;
    const pb::JobRecord*& latest = tables[version.record.spec().table()];
    if (latest == nullptr || latest->version() < version.record.version()) latest = &version.record;
  }
  return tables;
}

void TableManager::salvage_layers() {
  if (std::ranges::all_of(context_.files.jobs(), [](const auto& job) { return job.second.damaged.empty(); }))
    return;
  const auto losses = tables_with_losses();
  if (losses.empty()) return;
  const uint64_t payer = losses.begin()->second->id();
  for (NodeCommand& command : salvage_.advance()) {
    kept(payer).recount_due = true;
    context_.registry.run(payer, std::move(command), scope_, "copy_failed");
  }
  has_work_ |= salvage_.is_busy();
}

// A move of any version counts towards the current one's job.
LiveFiles TableManager::live_files() {
  LiveFiles live;
  const auto add = [&](uint64_t job, uint64_t payer) {
    const StoredVersion& version = repairer(job).subject();
    // The same keys of all versions, since their files move together.
    const StoredVersion& current = repairer(payer).subject();
    size_t begin = current.items() * rebalancer_.stripe() / rebalancer_.stripes();
    size_t end = current.items() * (rebalancer_.stripe() + 1) / rebalancer_.stripes();
    if (begin == end) return;
    if (job != payer) {
      std::tie(begin, end) = version.splitters.ranges_within(Bounds::of_range(current.splitters, begin).from,
                                                             Bounds::of_range(current.splitters, end - 1).to);
      ++end;
    }
    for (size_t item = begin; item < end; ++item) live[version.key(item)] = payer;
  };
  for (const auto& [name, table] : context_.records.tables()) {
    for (const pb::Table::Version& version : table.versions())
      add(version.job(), current_version(table).job());
  }
  for (const auto& [name, job] : context_.records.datasets()) {
    for (const uint64_t load : context_.records.loads_in(job)) add(load, load);
  }
  return live;
}

// The current version of the job's table, if that is another one, and a live edit has made it.
const StoredVersion* TableManager::edited_since(uint64_t job) {
  if (!has(job) || !repairer(job).subject().is_table()) return nullptr;
  const auto table = context_.records.tables().find(context_.records.job(job).spec().table());
  const uint64_t current =
      table == context_.records.tables().end() ? 0 : current_version(table->second).job();
  if (current == 0 || current == job || !is_live_edit(context_.records.job(current))) return nullptr;
  return &repairer(current).subject();
}

// On any version of its table.
std::set<uint64_t> TableManager::jobs_building_on(uint64_t job) const {
  std::set<uint64_t> jobs;
  for (const uint64_t open : jobs_.open) {
    const pb::JobRecord& other = context_.records.job(open);
    if (other.base_job() != 0 && other.spec().table() == context_.records.job(job).spec().table())
      jobs.insert(open);
  }
  return jobs;
}

// Live edits never end, so moves go on beside them.
bool TableManager::bars_moves(uint64_t job) {
  if (!has(job) || jobs_.open.contains(job)) return true;
  if (!repairer(job).subject().is_table()) return jobs_.read.contains(job);
  return std::ranges::any_of(jobs_building_on(job),
                             [&](uint64_t other) { return !is_live_edit(context_.records.job(other)); });
}

void TableManager::rebalance(int64_t now_ms, bool settled) {
  if (is_repairing_ || !settled) disturbed_ms_ = now_ms;
  // Appends never end, so moves do not wait for them.
  const auto is_append = [&](uint64_t job) { return context_.records.job(job).is_append(); };
  if (!std::ranges::all_of(jobs_.open, is_append)) last_job_ms_ = now_ms;
  const bool has_jobs = now_ms - last_job_ms_ < hastened(kMoveDelayMs);
  if (!has_jobs || last_without_jobs_ms_ == 0) last_without_jobs_ms_ = now_ms;
  const bool yields = has_jobs && now_ms - last_without_jobs_ms_ < hastened(kYieldToJobsMs);
  const size_t moves = rebalancer_.payers().size();
  rebalancer_.advance(!yields && now_ms - disturbed_ms_ >= hastened(kMoveDelayMs) && !recording_);
  has_work_ |= rebalancer_.payers().size() != moves;  // a move keeps files from being cleared away
}

// The current version has the links first. An older one waits while a later one is being repaired, and its
// mirror while a later one's runs.
void TableManager::tend_versions(const pb::Table& table, RepairLevel most, int64_t now_ms) {
  // The loss of a node sets off a pass over every version. Those of a deep table take several turns.
  constexpr size_t kItemsPerTurn = 100'000;
  size_t items = 0;
  for (const pb::Table::Version& version : table.versions() | std::views::reverse) {
    const uint64_t job = version.job();
    if (jobs_.open.contains(job)) continue;
    if (repairer(job).has_missed_nodes() ||
        (repairer(job).has_missed_files() && now_ms >= kept(job).next_scan_ms)) {
      has_work_ = true;
      if (std::exchange(items, items + repairer(job).items()) > kItemsPerTurn) return;
    }
    // The wall clock spans changes of leader, but may have been set back.
    const int64_t age_ms = std::max(context_.host.unix_ms() - context_.records.job(job).ended_unix_ms(),
                                    now_ms - kept(job).since_ms);
    const bool yields = jobs_.running && age_ms < hastened(kYieldToJobsMs);
    const RepairLevel level = std::min(most, yields ? RepairLevel::kSafe : RepairLevel::kFull);
    // An update commits only once its base is on two machines.
    tend(kept(job),
         jobs_.updated.contains(job) && most > RepairLevel::kReadable ? RepairLevel::kWhole : level, now_ms);
    if (ReplicaRepairer& later = repairer(job); !later.idle())
      most = std::min(most, later.is_repairing() ? RepairLevel::kReadable : RepairLevel::kSafe);
  }
}

void TableManager::drop_old_versions() {
  const auto state_of = [&](uint64_t job) { return mirror_state(context_.records.job(job)); };
  for (auto [name, table] : std::map(context_.records.tables())) {
    if (!prefixsort::drop_old_versions(table, state_of)) continue;
    const Charge charge = clearing_charge(context_.records.job(current_version(table).job()));
    context_.records.write(Records::Change().put_table(name, table), charge);
    store_bookkeeping(context_, charge);
  }
}

uint64_t TableManager::add_version(const pb::JobRecord& job, Records::Change& change) {
  const pb::JobSpec& spec = job.spec();
  pb::Table table = context_.records.table_or_empty(spec.table());
  prefixsort::add_version(table, job.id(), spec);
  prefixsort::drop_old_versions(table, [&](uint64_t other) {
    return other == job.id() ? mirror_state_at_commit(job) : mirror_state(context_.records.job(other));
  });
  change.put_table(spec.table(), table);
  return table.last_number();
}

pb::BaseFiles TableManager::offer_dataset(const std::string& name) {
  // Every job on the dataset names each of its loads.
  constexpr size_t kMostLoads = 32;
  const auto found = context_.records.datasets().find(name);
  const Ids loads =
      found == context_.records.datasets().end() ? Ids() : context_.records.loads_in(found->second);
  if (loads.empty() || loads.size() == kMostLoads) return {};
  pb::BaseFiles offer;
  Totals totals;
  for (const uint64_t load : loads) {
    const auto files = context_.records.get<pb::InputFiles>("files", load);
    if (!files || repairer(load).health().unreadable > 0) return {};
    offer.mutable_files()->MergeFrom(*files);
    totals += repairer(load).subject().totals();
  }
  *offer.mutable_files()->mutable_input()->mutable_totals() = to_message(totals);
  offer.set_job(loads.back());
  pin(offer.job());
  return offer;
}

void TableManager::check_version(uint64_t job) const {
  if (std::ranges::count(context_.records.jobs_with("manifest"), job) == 0)
    fail(Fault::kMissing, "the version is gone");
}

uint64_t TableManager::choose_base(const pb::JobSpec& spec) {
  const uint64_t job = current_version(context_.records.table_or_empty(spec.table())).job();
  if (job == 0 || spec.merge()) return job;
  ReplicaRepairer& base = repairer(job);
  const bool would_mirror_it = spec.mirror() == pb::MIRROR_NEVER && !base.mirrored();
  return spec.from_scratch() || would_mirror_it || base.health().unreadable > 0 ? 0 : job;
}

uint64_t TableManager::keys_of(const pb::Table& table) {
  return table.versions().empty() ? 0 : repairer(current_version(table).job()).subject().totals().keys;
}

void TableManager::tend(Kept& entry, RepairLevel effort, int64_t now_ms) {
  const uint64_t job = entry.repairer.subject().record.id();
  // An idle repairer answers any change of its files with a pass over them all, at some microseconds each.
  // Moves and deletions bring changes by the thousand.
  if (const uint64_t files_version = entry.repairer.subject().files_version();
      entry.repairer.idle() && !entry.repairer.has_queued() && files_version != entry.files_version) {
    if (now_ms < entry.next_scan_ms) {
      has_work_ = true;
      return;
    }
    entry.files_version = files_version;
    entry.next_scan_ms = now_ms + static_cast<int64_t>(entry.repairer.items() / 8);
  }
  for (NodeCommand& command : entry.repairer.advance(effort, work_beside(entry.repairer.subject()))) {
    if (entry.repairer.subject().is_table()) busy_versions_.insert(job);
    entry.recount_due = true;
    context_.registry.run(job, std::move(command), entry.scope, "copy_failed");
  }
  has_work_ |= !entry.repairer.at_rest();
  is_repairing_ |= !entry.repairer.idle();
  if (!entry.repairer.idle()) return;
  const std::vector<PlacedFile> garbage = entry.repairer.take_garbage(rebalancer_.in_transit());
  remove(job, garbage);
  name_lost_files(entry);
  if (entry.repairer.subject().is_upload) return;  // its job counts the bytes
  const bool newly_mirrored = !entry.mirror_recorded && entry.repairer.mirrored();
  if (!newly_mirrored && !entry.recount_due) {
    if (!garbage.empty()) store_deletions(context_, job, garbage);
    return;
  }
  has_work_ = true;
  // A count could miss the bytes of any call that is still open.
  const bool is_quiet = rebalancer_.at_rest() && !entry.repairer.is_checking();
  if (recording_ || !(newly_mirrored || is_quiet)) return;
  recording_ = true;
  entry.recount_due = !is_quiet;
  recount(job, newly_mirrored, [this, job, newly_mirrored] {
    recording_ = false;
    has_work_ = true;
    if (has(job)) kept(job).mirror_recorded |= newly_mirrored;
    may_drop_versions_ |= newly_mirrored;
  });
}

// A file that was gone when its node started is in no other log.
void TableManager::name_lost_files(Kept& entry) {
  if (!context_.registry.complete()) return;
  const uint64_t lost = entry.repairer.health().unreadable;
  if (std::exchange(entry.lost_items, lost) >= lost) return;
  // Nobody needs to restore a version that only a reader still holds.
  if (const pb::JobRecord& job = entry.repairer.subject().record; entry.repairer.subject().is_table() &&
                                                                  !jobs_.read.contains(job.id()) &&
                                                                  !is_kept_version(context_.records, job))
    return;
  for (size_t item = 0; item < entry.repairer.items(); ++item) {
    if (entry.repairer.assess(item).safety != Safety::kLost) continue;
    context_.host.log("file_lost", "no node has a sound {}; put it back from a backup",
                      describe(entry.repairer.subject().file(item)));
  }
}

void TableManager::recount(uint64_t job, bool mirrored, NodeRegistry::Done done) {
  const pb::JobRecord& record = context_.records.job(job);
  const int64_t age_ms = std::max<int64_t>(1, context_.host.unix_ms() - record.submitted_unix_ms());
  // Telling nodes that the job is over calls off its tasks, and so would stop the copies under way.
  const bool job_over = kept(job).repairer.idle() && rebalancer_.at_rest();
  const Charge charge{job, record.has_spec() ? Counter::kMirror : Counter::kLoad, true};
  const std::vector<NodeId> asked = context_.registry.nodes_up();
  const auto open = open_counts_.insert(job);
  collect_counts(context_, record, charge, job_over, [=, this, done = std::move(done)](const auto& round) {
    if (auto report = context_.records.get<pb::Report>("report", job)) {
      merge_later_counts(*report, round);
      if (mirrored) report->set_mirrored_ms(age_ms);
      store_report(context_, *report, charge);
      was_mirrored_.erase(job);
    }
    open_counts_.erase(open);
    // Peers tell what a node has sent only if it was down when they were asked.
    const bool has_lost_one = !std::ranges::all_of(asked, std::bind_front(&World::up, &context_.world));
    has_lost_one&& has(job) ? recount(job, false, done) : done();
  });
}

bool TableManager::is_tidying(uint64_t job) const {
  if (context_.inventories.is_deleting(job)) return true;
  const auto found = kept_.find(job);
  if (found == kept_.end() || !found->second.mirror_recorded) return false;
  const Kept& entry = found->second;
  return recording_ || entry.recount_due || entry.repairer.is_checking() || !entry.repairer.at_rest();
}

pb::MirrorState TableManager::mirror_state(const pb::JobRecord& job) {
  if (job.state() != pb::JOB_COMMITTED) return pb::MIRROR_STATE_NONE;
  if (mirror_state_at_commit(job) != pb::MIRROR_STATE_RUNNING) return mirror_state_at_commit(job);
  if (is_kept_version(context_.records, job)) {
    return kept(job.id()).mirror_recorded ? pb::MIRROR_STATE_DONE : pb::MIRROR_STATE_RUNNING;
  }
  const auto [known, fresh] = was_mirrored_.try_emplace(job.id());
  if (fresh)
    known->second =
        context_.records.get<pb::Report>("report", job.id()).value_or(job.summary()).mirrored_ms() != 0;
  return known->second ? pb::MIRROR_STATE_DONE : pb::MIRROR_STATE_NONE;
}

// Files of a job that the catalogue has never heard of stay: a lost catalogue must not take the data along.
void TableManager::clear_away(const std::set<uint64_t>& needed) {
  const auto dead = [&](uint64_t job) {
    return !needed.contains(job) && context_.records.jobs().contains(job);
  };
  std::erase_if(kept_, [&](const auto& entry) { return dead(entry.first); });
  std::erase_if(was_mirrored_,
                [&](const auto& entry) { return !context_.records.jobs().contains(entry.first); });

  Records::Change change;
  Charge charge;
  for (const std::string_view kind : {"manifest", "plan", "chunks", "input", "files"}) {
    for (const uint64_t job : context_.records.jobs_with(kind)) {
      if (!dead(job)) continue;
      invariant(!pinned(job), "nothing is cleared away under a reader");
      change.drop(kind, job);
      charge = clearing_charge(context_.records.job(job));
    }
  }
  std::set<uint64_t> layers;
  for (const uint64_t job : context_.records.jobs_with("manifest")) {
    if (dead(job)) continue;
    for (const Manifest::Layer& layer : repairer(job).subject().manifest.layers()) layers.insert(layer.job);
  }
  keep_needed_layers(context_.records, layers, dead, change);
  Ids reported = context_.records.jobs_with("report");
  std::erase_if(reported, [&](uint64_t job) {
    if (!dead(job)) return true;
    const bool is_append = context_.records.job(job).is_append();
    if (is_append) change.drop("report", job).drop("closing", job);
    return is_append;
  });
  std::ranges::sort(reported, std::greater(),
                    [&](uint64_t job) { return context_.records.job(job).ended_unix_ms(); });
  uint64_t reports_bytes = 0;
  for (size_t at = 0; at < reported.size(); ++at) {
    reports_bytes += context_.records.stored_bytes("report", reported[at]);
    if (at == 0 || (at < kReportsKept && reports_bytes <= context_.memory.reports_bytes())) continue;
    pb::JobRecord record = context_.records.job(reported[at]);
    *record.mutable_summary() = abridged(read_report(context_, record.id()));
    change.put_job(record).drop("report", record.id()).drop("closing", record.id());
  }
  if (!change.empty()) context_.records.write(change, charge);

  const uint64_t files_version = context_.files.version();
  delete_dead_files(dead);
  if (charge.job != 0 && context_.files.version() == files_version) store_bookkeeping(context_, charge);
}

// Those whose segments are named by a live version that has ranges at risk.
std::set<uint64_t> TableManager::jobs_shared_at_risk() {
  std::set<uint64_t> jobs;
  for (const uint64_t version : live_versions_) {
    if (repairer(version).health().at_risk == 0) continue;
    for (const uint64_t job : repairer(version).subject().files | std::views::keys) jobs.insert(job);
  }
  return jobs;
}

// A dead job's segment stays while a live version names it. One that is only a parent of such a segment is
// kept by its node.
void TableManager::delete_dead_files(const std::function<bool(uint64_t)>& is_dead) {
  if (Ids live = context_.records.jobs_with("manifest"); live != live_versions_) {
    live_versions_ = std::move(live);
    shared_segments_.clear();
    swept_.clear();
    for (const uint64_t job : live_versions_) {
      const StoredVersion& version = repairer(job).subject();
      if (version.files.size() == 1) continue;  // all are its own
      for (int range = 0; range < version.manifest.ranges_size(); ++range) {
        const pb::Manifest::Range& line = version.range(range);
        if (line.job() != 0) shared_segments_[line.job()].insert(line.attempt());
      }
    }
  }
  Ids jobs;
  for (const auto& [job, files] : context_.files.jobs()) {
    if (!is_dead(job)) continue;
    const uint64_t version = files.version + context_.world.version;
    if (std::exchange(swept_[job], version) != version || files.count == 0) jobs.push_back(job);
  }
  // A small merge replaces segments of many jobs. One of them pays for all, so that a node gets one call.
  std::map<uint64_t, std::vector<PlacedFile>> by_payer;
  uint64_t payer = 0;
  const auto losses = jobs.empty() ? Losses() : tables_with_losses();
  const auto shared_at_risk = jobs.empty() ? std::set<uint64_t>() : jobs_shared_at_risk();
  for (const uint64_t job : jobs) {
    invariant(context_.records.job(job).state() > pb::JOB_RUNNING,
              "only an ended job's files are cleared away");
    if (std::ranges::any_of(losses | std::views::values, [&](const pb::JobRecord* lost) {
          return may_rest_on(*lost, context_.records.job(job));
        })) {
      swept_.erase(job);
      continue;
    }
    std::vector<PlacedFile> garbage = list_files(job, context_.files.of_job(job));
    // Files that were set aside, or that an old disk has brought back, may be the last copy of a segment that
    // a live version names.
    const bool at_risk = shared_at_risk.contains(job);
    if (at_risk) swept_.erase(job);
    const auto shared = shared_segments_.find(job);
    std::erase_if(garbage, [&](const PlacedFile& file) {
      if (file.name.kind() != pb::KIND_SEGMENT) return at_risk;
      if (rebalancer_.in_transit().contains(to_key(file.name))) {
        swept_.erase(job);
        return true;
      }
      return shared != shared_segments_.end() && shared->second.contains(file.name.id());
    });
    if (garbage.empty()) continue;
    const bool made_version = clearing_charge(context_.records.job(job)).counter == Counter::kMirror;
    if (made_version && payer == 0) payer = job;
    std::ranges::move(garbage, std::back_inserter(by_payer[made_version ? payer : job]));
  }
  for (const auto& [job, garbage] : by_payer) {
    remove(job, garbage);
    store_deletions(context_, job, garbage);
  }
  for (const uint64_t job : jobs) {
    if (!shared_segments_.contains(job)) context_.files.forget_if_empty(job);
    // Files that arrive late start a new count, which could match the old one.
    if (!context_.files.jobs().contains(job)) swept_.erase(job);
  }
}

}  // namespace prefixsort
