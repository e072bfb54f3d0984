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
      reconcilers_(context.world, context.files, context.host.wanted_copies,
                   std::bind_front(&TableManager::note_loose, this)) {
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
  Kept entry{.version = reconcilers_.add(std::move(subject)),
             .mirror_recorded = recorded,
             .since_ms = context_.host.steady_ms()};
  has_work_ = true;
  return kept_.emplace(job, entry).first->second;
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
  return &uploads_.emplace(job, Kept{reconcilers_.add(std::move(subject))}).first->second;
}

std::vector<KeptVersion*> TableManager::inputs_of(const pb::JobRecord& job) {
  std::vector<KeptVersion*> inputs;
  if (Kept* own = upload(job.id())) inputs.push_back(&own->version);
  Ids read = context_.records.loads_of(job);
  read.push_back(job.base_job());
  for (const uint64_t other : read) {
    if (is_stored(other)) inputs.push_back(&version(other));
  }
  return inputs;
}

// Every deletion passes through here.
std::vector<PlacedFile> TableManager::allowed_of(const std::vector<PlacedFile>& files) {
  if (files.empty()) return {};
  DeletionGuard guard(context_.world, context_.files, files);
  for (auto& [job, entry] : kept_) guard.spare_for(entry.version);
  for (const FileKey& file : guard.spared())
    context_.host.log("deletion_refused", "{} would be left with too few copies", describe(to_name(file)));
  return guard.allowed();
}

void TableManager::remove(uint64_t job, const std::vector<PlacedFile>& files) {
  context_.inventories.remove(allowed_of(files), clearing_charge(context_.records.job(job)));
}

void TableManager::remove_garbage(uint64_t job, Charge charge) {
  context_.inventories.remove(allowed_of(version(job).table().take_garbage(version(job))), charge);
}

NodeId TableManager::heir_of(NodeId holder, const pb::FileName& segment) const {
  const auto table = reconcilers_.of(to_key(segment));
  return table ? table->heir_of(holder, segment) : kNoNode;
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
  rebalance(now_ms, settled);
  // A mirror stops yielding to jobs by the clock alone.
  if (std::exchange(has_work_, false) || now_ms - tended_ms_ > kYieldToJobsMs / 60) tend_all(now_ms, settled);
  // Passes over all ranges take at most half of the leader's time, however slow its core.
  if (const int64_t took_ms = context_.host.steady_ms() - began_ms; took_ms > kLeaderTickMs)
    rest_until_ms_ = began_ms + took_ms + std::min(took_ms, kLongestRestMs);
}

void TableManager::tend_all(int64_t now_ms, bool settled) {
  tended_ms_ = now_ms;
  if (std::exchange(may_drop_versions_, false)) drop_old_versions();
  // After the last write that could drop a version.
  for (const auto& [opening, ago_ms] : context_.records.term().take_opened()) {
    if (opening.job == 0) {  // the keepers may have forgotten which
      for (const uint64_t job : context_.records.jobs_with("manifest")) pins_.renew_as_of(job, ago_ms);
    }
    if (context_.records.has("manifest", opening.job)) pins_.renew_as_of(opening.job, ago_ms, opening.reader);
    inherited_pins_.note_reader(opening.job);
  }
  std::erase_if(uploads_, [&](const auto& entry) {
    const bool has_ended = !jobs_.open.contains(entry.first) || upload(entry.first) == nullptr;
    if (has_ended) reconcilers_.remove(entry.second.version);
    return has_ended;
  });
  const Wishes needed = find_wishes(now_ms, settled);
  for (auto& [job, entry] : kept_) {
    const Wish wish = needed.contains(job) ? needed.at(job) : Wish();
    entry.version.table().set_effort(entry.version, wish.effort, wish.rank, wish.is_named);
  }
  for (const uint64_t job : jobs_.open) {
    if (Kept* entry = upload(job))
      entry->version.table().set_effort(entry->version, settled ? Effort::kSafe : Effort::kReadable, 0,
                                        false);
  }
  find_users();
  for (auto& [job, command] : reconcilers_.advance()) run(job, std::move(command));
  for (auto* entries : {&kept_, &uploads_}) {
    for (auto& [job, entry] : *entries) tidy(entry);
  }
  const auto tables = reconcilers_.all();
  has_work_ |= !std::ranges::all_of(tables, &Reconciler::at_rest);
  is_repairing_ = std::ranges::any_of(tables, &Reconciler::is_repairing);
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

TableManager::Wishes TableManager::find_wishes(int64_t now_ms, bool settled) {
  Wishes wishes;
  // Until a loss has settled, the node may only be restarting.
  const auto wish = [&](uint64_t job, Effort effort, size_t rank = SIZE_MAX) {
    // An update commits only once its base is on two machines.
    if (jobs_.updated.contains(job)) effort = Effort::kWhole;
    if (!settled) effort = Effort::kReadable;
    wishes.try_emplace(job, Wish{effort, rank, rank != SIZE_MAX});
  };
  for (const auto& [name, table] : context_.records.tables()) {
    // The current version has the links first.
    for (size_t rank = 0; const pb::Table::Version& one : table.versions() | std::views::reverse) {
      const uint64_t job = one.job();
      // The wall clock spans changes of leader, but may have been set back.
      const int64_t age_ms = std::max(context_.host.unix_ms() - context_.records.job(job).ended_unix_ms(),
                                      now_ms - kept(job).since_ms);
      wish(job, jobs_.running && age_ms < hastened(kYieldToJobsMs) ? Effort::kSafe : Effort::kFull, rank++);
    }
  }
  for (const auto& [name, job] : context_.records.datasets()) {
    for (const uint64_t load : context_.records.loads_in(job))
      wish(kept(load).version.job(), Effort::kFull, 0);
  }
  for (const uint64_t job : jobs_.open) wishes[job].effort = Effort::kNone;
  // What an accepted job or a client reads stays as safe as a table, whether it has a name or not.
  for (const uint64_t job : jobs_.read) wish(is_stored(job) ? kept(job).version.job() : job, Effort::kSafe);
  const auto jobs = wishes | std::views::keys;
  inherited_pins_.save({jobs.begin(), jobs.end()});
  for (const auto& [job, at_ms] : pins_.all()) {
    for (const uint64_t held : context_.records.loads_in(job)) wish(held, Effort::kSafe);
  }
  return wishes;
}

void TableManager::find_users() {
  std::map<const Reconciler*, Reconciler::Users> users;
  for (const uint64_t job : jobs_.open) {
    const pb::JobRecord& record = context_.records.job(job);
    if (record.base_job() == 0) continue;
    Reconciler::Users& of_table = users[reconcilers_.of_table(record.spec().table())];
    if (is_live_edit(record)) of_table.live_edits.insert(job);
    of_table.has_others |= !is_live_edit(record);
  }
  for (const uint64_t job : jobs_.read)
    users[reconcilers_.of({job, pb::KIND_CHUNK, 0, 0}).get()].has_others = true;
  for (const auto& table : reconcilers_.all())
    table->set_users(users.contains(table.get()) ? users.at(table.get()) : Reconciler::Users());
}

void TableManager::run(uint64_t job, NodeCommand command) {
  if (has(job)) kept(job).recount_due = true;
  context_.registry.run(job, std::move(command), scope_, "copy_failed");
}

TableManager::Losses TableManager::tables_with_losses() {
  Losses tables;
  for (auto& [job, entry] : kept_) {
    const StoredVersion& version = entry.version.subject();
    if (!version.is_table() || entry.version.health().unreadable == 0) continue;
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
  for (NodeCommand& command : salvage_.advance()) run(payer, std::move(command));
  has_work_ |= salvage_.is_busy();
}

void TableManager::rebalance(int64_t now_ms, bool settled) {
  if (is_repairing_ || !settled) disturbed_ms_ = now_ms;
  // Appends never end, so moves do not wait for them.
  const auto is_append = [&](uint64_t job) { return context_.records.job(job).is_append(); };
  if (!std::ranges::all_of(jobs_.open, is_append)) last_job_ms_ = now_ms;
  const bool has_jobs = now_ms - last_job_ms_ < hastened(kMoveDelayMs);
  if (!has_jobs || last_without_jobs_ms_ == 0) last_without_jobs_ms_ = now_ms;
  const bool yields = has_jobs && now_ms - last_without_jobs_ms_ < hastened(kYieldToJobsMs);
  has_work_ |= balancer_.advance(!yields && now_ms - disturbed_ms_ >= hastened(kMoveDelayMs) && !recording_);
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
    if (!files || version(load).health().unreadable > 0) return {};
    offer.mutable_files()->MergeFrom(*files);
    totals += version(load).subject().totals();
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
  KeptVersion& base = version(job);
  const bool would_mirror_it = spec.mirror() == pb::MIRROR_NEVER && !base.mirrored();
  return spec.from_scratch() || would_mirror_it || base.health().unreadable > 0 ? 0 : job;
}

uint64_t TableManager::keys_of(const pb::Table& table) {
  return table.versions().empty() ? 0 : version(current_version(table).job()).subject().totals().keys;
}

void TableManager::tidy(Kept& entry) {
  const uint64_t job = entry.version.job();
  if (entry.version.effort == Effort::kNone || entry.version.copying > 0) return;
  // What looks like surplus may be the copy that a load has made in place of one on a crawling disk.
  if (jobs_.checked.contains(job)) return;
  const std::vector<PlacedFile> garbage = entry.version.table().take_garbage(entry.version);
  remove(job, garbage);
  name_lost_files(entry);
  if (entry.version.subject().is_upload) return;  // its job counts the bytes
  const bool newly_mirrored = !entry.mirror_recorded && entry.version.mirrored();
  if (!newly_mirrored && !entry.recount_due) {
    if (!garbage.empty()) store_deletions(context_, job, garbage);
    return;
  }
  has_work_ = true;
  // A count could miss the bytes of any call that is still open.
  const bool is_quiet = balancer_.at_rest() && !entry.version.table().is_checking(entry.version);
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
  const uint64_t lost = entry.version.health().unreadable;
  if (std::exchange(entry.lost_items, lost) >= lost) return;
  // Nobody needs to restore a version that only a reader still holds.
  if (const pb::JobRecord& job = entry.version.subject().record; entry.version.subject().is_table() &&
                                                                 !jobs_.read.contains(job.id()) &&
                                                                 !is_kept_version(context_.records, job))
    return;
  for (const auto& [item, grade] : entry.version.flaws()) {
    if (grade.safety != Safety::kLost) continue;
    context_.host.log("file_lost", "no node has a sound {}; put it back from a backup",
                      describe(entry.version.subject().file(item)));
  }
}

void TableManager::recount(uint64_t job, bool mirrored, NodeRegistry::Done done) {
  const pb::JobRecord& record = context_.records.job(job);
  const int64_t age_ms = std::max<int64_t>(1, context_.host.unix_ms() - record.submitted_unix_ms());
  // Telling nodes that the job is over calls off its tasks, and so would stop the copies under way.
  const bool job_over = version(job).copying == 0 && balancer_.at_rest();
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
  return has_uncounted_copies(job) || entry.version.is_untidy ||
         entry.version.table().is_checking(entry.version);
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
void TableManager::clear_away(const Wishes& needed) {
  const auto dead = [&](uint64_t job) {
    return !needed.contains(job) && context_.records.jobs().contains(job);
  };
  std::erase_if(kept_, [&](const auto& entry) {
    if (dead(entry.first)) reconcilers_.remove(entry.second.version);
    return dead(entry.first);
  });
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
    for (const Manifest::Layer& layer : version(job).subject().manifest.layers()) layers.insert(layer.job);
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
  for (auto& [job, entry] : kept_) {
    if (entry.version.health().at_risk == 0 || !entry.version.subject().is_table()) continue;
    for (const uint64_t maker : entry.version.subject().files | std::views::keys) jobs.insert(maker);
  }
  return jobs;
}

void TableManager::note_loose(const FileKey& file) {
  const auto [job, kind, id, serial] = file;
  const auto found = unswept_.find(job);
  if (found == unswept_.end()) return;
  if (kind == pb::KIND_SEGMENT) found->second.segments.insert(id);
  found->second.is_all |= kind != pb::KIND_SEGMENT;
}

// A dead job's segment stays while a live version names it. One that is only a parent of such a segment is
// kept by its node. Files that were set aside, or that an old disk has brought back, may be the last copy of
// a segment that is at risk.
std::vector<PlacedFile> TableManager::take_dead_files(uint64_t job, bool is_at_risk) {
  const Unswept due = std::exchange(unswept_.at(job), {.is_all = false});
  const JobFiles& held = context_.files.of_job(job);
  std::vector<PlacedFile> files = due.is_all ? list_files(job, held) : std::vector<PlacedFile>();
  for (const uint64_t id : due.is_all ? Ids() : Ids(due.segments.begin(), due.segments.end())) {
    for (const NodeId node : held.holders(pb::KIND_SEGMENT, id))
      files.push_back({node, file_name(job, pb::KIND_SEGMENT, id)});
  }
  const auto table = reconcilers_.of({job, pb::KIND_SEGMENT, 0, 0});
  std::erase_if(files, [&](const PlacedFile& file) {
    const FileKey key = to_key(file.name);
    const bool is_segment = file.name.kind() == pb::KIND_SEGMENT;
    const bool must_wait = is_segment ? table && table->is_carried(key) : is_at_risk;
    if (must_wait) note_loose(key);
    return must_wait || (is_segment && table && table->is_live(key));
  });
  return files;
}

void TableManager::delete_dead_files(const std::function<bool(uint64_t)>& is_dead) {
  for (const uint64_t job : context_.records.jobs_with("manifest"))
    invariant(has(job), "every version is in its reconciler before a file is called dead");
  Ids jobs;
  for (const auto& [job, files] : context_.files.jobs()) {
    if (!is_dead(job)) continue;
    if (const Unswept& due = unswept_[job]; due.is_all || !due.segments.empty() || files.count == 0)
      jobs.push_back(job);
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
        }))
      continue;
    std::vector<PlacedFile> garbage = take_dead_files(job, shared_at_risk.contains(job));
    if (garbage.empty()) continue;
    const bool made_version = clearing_charge(context_.records.job(job)).counter == Counter::kMirror;
    if (made_version && payer == 0) payer = job;
    std::ranges::move(garbage, std::back_inserter(by_payer[made_version ? payer : job]));
  }
  for (const auto& [job, garbage] : by_payer) {
    remove(job, garbage);
    store_deletions(context_, job, garbage);
    // The guard keeps layers until the ranges above them are repaired.
    for (const auto& [node, name] : garbage) {
      if (context_.world.up(node) && context_.files.files(node).contains(to_key(name)))
        note_loose(to_key(name));
    }
  }
  for (const uint64_t job : jobs) {
    if (context_.files.of_job(job).count > 0 || reconcilers_.names(job)) continue;
    context_.files.forget_if_empty(job);
    reconcilers_.forget(job);
    unswept_.erase(job);
  }
}

}  // namespace prefixsort
