#include "leader/jobs/job_queue.h"

#include <algorithm>

#include "job/planning/listed_keys.h"
#include "job/versions.h"
#include "leader/jobs/counting.h"
#include "leader/planning/base_files.h"
#include "leader/tables/table_changes.h"
#include "leader/tables/views.h"
#include "protocol/names.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

std::string wait_for_place(const MemoryBudget& memory) {
  return memory.jobs_at_once() < kJobsAtOnce ? "waiting: other jobs, since the leader's memory is full"
                                             : "waiting: a place among the jobs that run at once";
}

// Jobs of release 0.3.0 have no sequence number.
auto place_of(const pb::JobRecord* record) {
  return std::tuple(record->sequence(), record->submitted_unix_ms(), record->id());
}

pb::Accepted accepted(uint64_t job) {
  pb::Accepted reply;
  reply.set_job(job);
  return reply;
}

std::vector<const pb::JobRecord*> oldest_first(const Records& records) {
  std::vector<const pb::JobRecord*> all;
  for (const auto& [id, record] : records.jobs()) all.push_back(&record);
  std::ranges::sort(all, {}, place_of);
  return all;
}

std::vector<std::string> node_names(const World& world) {
  std::vector<std::string> names;
  for (const NodeView& node : world.nodes) names.push_back(node.name);
  return names;
}

// Whether it is a kept version of the table, or part of any dataset.
bool is_named(const Records& records, const std::string& table, uint64_t job) {
  const pb::Table kept = records.table_or_empty(table);
  return std::ranges::count(kept.versions(), job, &pb::Table::Version::job) > 0 ||
         std::ranges::any_of(records.datasets(), [&](const auto& dataset) {
           return std::ranges::count(records.loads_in(dataset.second), job) > 0;
         });
}

void add_shortfall(NodeRegistry& registry, uint64_t load, const pb::Dataset& dataset,
                   pb::Shortfall& shortfall) {
  const World& world = registry.world();
  const auto& chunks = registry.inventories().index().of_job(load).chunks;
  const auto is_up = [&](NodeId node) { return world.up(node); };
  for (const pb::Chunk& chunk : dataset.chunks()) {
    const auto found = chunks.find(chunk.id());
    if (found == chunks.end() || std::ranges::none_of(found->second, is_up)) {
      if (std::ranges::all_of(world.nodes, &NodeView::up))
        fail(Fault::kFailed,
             "both copies of some input are lost or damaged, so nothing was stored; send it again");
      shortfall.add_singles()->set_holder(kNoNode);  // the client may wait for one to return
      continue;
    }
    if (machines_keeping(world, found->second) >= 2) continue;
    pb::Shortfall::Single& single = *shortfall.add_singles();
    single.set_job(load);
    single.set_chunk(chunk.id());
    // The next copy goes to another machine than this holder's, and one on a drained node does not count.
    const auto keeper = std::ranges::find_if(found->second, [&](NodeId node) { return world.keeps(node); });
    single.set_holder(keeper != found->second.end() ? *keeper : *std::ranges::find_if(found->second, is_up));
  }
}

}  // namespace

JobQueue::JobQueue(LeaderContext& context, TableManager& tables) : context_(context), tables_(tables) {
  for (const pb::JobRecord* record : oldest_first(context.records)) {
    last_sequence_ = record->sequence();
    if (record->state() <= pb::JOB_QUEUED && is_fleeting(*record)) lost_.push_back(record->id());
    if (record->state() == pb::JOB_LOADING) loading_.insert(record->id());
    if (record->state() == pb::JOB_QUEUED) open_.push_back({record->id(), true});
  }
  inform_registry();
}

void JobQueue::inform_registry() {
  Ids jobs;
  for (const Open& open : open_) {
    if (open.run || open.inherited) jobs.push_back(open.job);
  }
  context_.registry.set_open_jobs(std::move(jobs));
  context_.inventories.expect_uploads(loading_.empty() ? 0 : *loading_.begin());
}

pb::JobRecord JobQueue::new_record(uint64_t job) {
  if (job == 0) fail(Fault::kUsage, "a job needs an id");
  pb::JobRecord record;
  record.set_id(job);
  record.set_submitted_unix_ms(context_.host.unix_ms());
  record.set_sequence(++last_sequence_);
  context_.world.note_lives(record);
  return record;
}

// One that must end before this one starts, or 0.
uint64_t JobQueue::job_ahead_of(const pb::JobRecord& record) const {
  const auto is_ahead = [&](uint64_t job) {
    const pb::JobRecord& other = context_.records.job(job);
    return other.state() <= pb::JOB_QUEUED && table_of(other) == table_of(record) &&
           place_of(&other) < place_of(&record);
  };
  if (const auto found = std::ranges::find_if(open_, is_ahead, &Open::job); found != open_.end())
    return found->job;
  const auto found = std::ranges::find_if(loading_, is_ahead);
  return found == loading_.end() ? 0 : *found;
}

// Spares the client the wait, and the upload. The check that counts is at the commit.
void JobQueue::check_expected_version(const pb::JobRecord& record, const pb::JobSpec& spec) const {
  check_not_upset(record, spec);
  if (job_ahead_of(record) == 0) check_table(context_.records, spec);
}

// Spares the client the sort. A night has about as many ranges as its base, and a first one about one a node.
void JobQueue::check_memory(const pb::JobSpec& spec, const pb::Dataset& upload) {
  const uint64_t base =
      spec.from_scratch() ? 0 : current_version(context_.records.table_or_empty(spec.table())).job();
  const uint64_t ranges = base == 0 ? context_.host.cluster->nodes.size() : tables_.repairer(base).items();
  context_.memory.admits(spec, context_.memory.job_bytes(ranges) + MemoryBudget::dataset_bytes(upload));
}

// A node that is down or drained may have files too, so only the user can leave it out or retire it.
Ids JobQueue::local_nodes(const pb::JobSpec& spec) const {
  context_.host.cluster->refuse_returned(spec.nodes(), [&](NodeId node) { return context_.world.up(node); });
  return select_nodes(node_names(context_.world), context_.host.cluster->without_retired(spec.nodes()));
}

// Files are listed when a job starts, and by then they may have moved from a retired node, or to an added
// one.
void JobQueue::choose_nodes(pb::JobRecord& record) const {
  *record.mutable_local_nodes() = to_id_set(local_nodes(record.spec()));
  record.set_nodes(static_cast<uint32_t>(context_.world.nodes.size()));
}

// The base is fixed once, so that a later leader goes on from the same one whatever was rolled back
// meanwhile. A job of release 0.3.0, which has no sequence number, may have begun without.
void JobQueue::start(Open& open) {
  pb::JobRecord record = context_.records.job(open.job);
  invariant(record.state() == pb::JOB_QUEUED, "only a queued job starts");
  const pb::JobSpec& spec = record.spec();
  if (spec.merge() && record.has_takedowns())
    return end_unstarted(open.job, pb::JOB_FAILED,
                         "an earlier release accepted this merge, and would have dropped the keys of "
                         "takedowns for good; merge again");
  const bool begun = context_.records.get<pb::JobInput>("input", open.job).has_value() &&
                     spec.input_kind() != pb::INPUT_UPLOAD;
  const uint64_t base =
      record.base_job() == 0 && record.sequence() != 0 && !begun ? tables_.choose_base(spec) : 0;
  const bool makes_table = record.is_append() && spec.merge() && base == 0 && record.base_job() == 0;
  if (makes_table) {
    record.mutable_spec()->set_merge(false);
    record.mutable_spec()->mutable_layout()->set_part_bytes(kDefaultPartBytes);
  }
  const bool is_changed = base != 0 || record.unstarted() || makes_table;
  try {
    if (record.unstarted()) choose_nodes(record);
  } catch (const Error& error) {
    return end_unstarted(open.job, pb::JOB_FAILED, error.what());
  }
  record.clear_unstarted();
  if (base != 0) {
    record.set_base_job(base);
    choose_to_apply_by_range(
        record, context_.records.get<pb::Dataset>("chunks", open.job).value_or(pb::Dataset()),
        context_.records.get<pb::Report>("report", base).value_or(pb::Report()).distinct_keys());
    if (spec.layout().part_bytes() == 0)
      record.mutable_spec()->mutable_layout()->set_part_bytes(
          context_.records.job(base).spec().layout().part_bytes());
  }
  if (stores_base_with_plan(spec) || is_fleeting(record)) {
    context_.records.amend(Records::Change().put_job(record));
  } else if (is_changed) {
    context_.records.write(Records::Change().put_job(record), {open.job, Counter::kSort});
  }
  open.run = std::make_shared<JobRun>(context_, tables_, record, open.inherited);
}

void JobQueue::start_jobs() {
  std::vector<std::pair<const pb::JobRecord*, Open*>> queued;
  size_t working = 0;
  size_t waiting_with_plans = 0;
  for (Open& open : open_) {
    // A group of posts is small, and takes no place.
    if (open.run && is_fleeting(context_.records.job(open.job))) continue;
    // A job that waits for an absent node holds up only its own table, and must then queue again. One that
    // has a plan cannot, so only a few of those are left uncounted.
    if (open.run && open.run->has_plan()) {
      open.run->set_place(true);
      working += open.run->waiting() && ++waiting_with_plans <= kJobsAtOnce + 1 ? 0 : 1;
    } else if (open.run && open.run->waiting()) {
      open.run->set_place(false);
    } else if (open.run && open.run->has_place()) {
      ++working;
    } else {
      queued.emplace_back(&context_.records.job(open.job), &open);
    }
  }
  std::ranges::sort(queued, {}, [](const auto& entry) {
    return std::pair(-entry.first->spec().priority(), place_of(entry.first));
  });
  const unsigned places = queued.empty() ? 0 : context_.memory.jobs_at_once();
  for (const auto& [record, open] : queued) {
    // One place is kept for an urgent job.
    const bool takes_place = !is_fleeting(*record);
    if (takes_place && working >= places + (record->spec().priority() > 0 ? 1 : 0)) continue;
    if (!open->run && job_ahead_of(*record) != 0) continue;
    open->run ? open->run->set_place(true) : start(*open);
    working += takes_place ? 1 : 0;
  }
}

void JobQueue::hear_loader(uint64_t job, const Call& call) {
  if (loading_.contains(job)) loaders_[job] = {{call->connection, context_.host.steady_ms()}};
}

void JobQueue::inquire_after(uint64_t load) {
  pb::Request request;
  request.set_find_loader(load);
  for (const NodeId keeper : context_.host.cluster->keepers) {
    if (!context_.world.up(keeper)) continue;
    context_.registry.calls().call(keeper, request, {}, kPinRenewalMs, [=, this](const Reply& reply) {
      const auto found = loaders_.find(load);
      if (reply.error || found == loaders_.end()) return;
      const pb::LoaderSighting::State state = parse<pb::LoaderSighting>(reply.body).state();
      found->second.seen_connected |= state == pb::LoaderSighting::CONNECTED;
      found->second.seen_hung_up |= state == pb::LoaderSighting::HUNG_UP;
    });
  }
}

// Of a later upload, which may be its retry and need its room, of a drain, or of freeing a base that has been
// removed or replaced.
bool JobQueue::is_in_the_way(uint64_t load) const {
  const pb::JobRecord& record = context_.records.job(load);
  if (record.offered_base() != 0 && !is_named(context_.records, record.loading_for(), record.offered_base()))
    return true;
  const auto is_behind = [&](uint64_t other) { return job_ahead_of(context_.records.job(other)) == load; };
  const auto is_on_drained_node = [&](const auto& chunk) {
    return std::ranges::any_of(chunk.second, [&](NodeId node) { return context_.world.nodes[node].drained; });
  };
  return std::ranges::any_of(loading_, is_behind) ||
         std::ranges::any_of(context_.files.of_job(load).chunks, is_on_drained_node);
}

// A killed client's connection closes at once, and a live one would have dialled again for its next renewal,
// unless a firewall rejects it. So it gets its patience if nothing waits for it. A client that is only silent
// may be paused or cut off, and gets its patience anyway.
bool JobQueue::is_abandoned(uint64_t load, int64_t now_ms) const {
  constexpr int64_t kRedialMs = 2'000;
  const Loader& loader = loaders_.at(load);
  const pb::LoaderPatience& patience = context_.records.job(load).loader_patience();
  const int64_t silent_ms = now_ms - loader.contact.heard_ms;
  const bool has_lapsed = !tables_.pinned(load);
  if (has_lapsed && std::cmp_greater_equal(silent_ms, patience.ms())) return true;
  const bool has_hung_up = loader.contact.has_hung_up || loader.seen_hung_up;
  if (has_lapsed && has_hung_up && patience.yields()) return true;
  // A keeper that is cut off from the client would not see it go, so one that has seen that decides.
  const bool is_connected = !has_hung_up && (!loader.is_inherited || loader.seen_connected);
  const bool seems_dead = !is_connected && silent_ms >= kPinRenewalMs + kRedialMs;
  if (seems_dead && has_lapsed && is_in_the_way(load)) return true;
  if (!seems_dead && !(has_lapsed && patience.yields())) return false;
  return std::ranges::any_of(open_, [&](const Open& open) {
    return !open.run && job_ahead_of(context_.records.job(open.job)) == load;
  });
}

void JobQueue::advance(int64_t now_ms) {
  for (const uint64_t job : std::exchange(lost_, {})) {
    if (context_.records.job(job).state() <= pb::JOB_QUEUED)
      end_unstarted(job, pb::JOB_FAILED, "the leader changed");
  }
  open_.remove_if([&](const Open& open) {
    if (!open.run || !open.run->over()) return false;
    context_.memory.release(open.job);
    return true;
  });
  last_counts_.advance();
  start_jobs();
  for (const Open& open : open_) {
    if (open.run) open.run->advance(now_ms);
  }
  inform_registry();
  for (const uint64_t job : std::set(loading_)) {
    Loader& loader = loaders_.try_emplace(job, Loader{{{}, now_ms}, true}).first->second;
    if (!loader.is_inherited) {
      loader.contact.look(now_ms);
    } else if (now_ms >= loader.next_inquiry_ms) {
      loader.next_inquiry_ms = now_ms + heartbeat_ms(1);
      inquire_after(job);
    }
    if (is_abandoned(job, now_ms))
      end_unstarted(job, pb::JOB_FAILED, "the client went away while it was loading");
  }
  std::erase_if(loaders_, [&](const auto& loader) { return !loading_.contains(loader.first); });
  std::erase_if(load_checks_, [&](const auto& checks) { return !loading_.contains(checks.first); });
  for (auto& [job, checks] : load_checks_) checks.advance();
  history_.advance([&] {
    TableManager::Jobs jobs = jobs_in_use();
    jobs.read.merge(jobs.open);
    for (const Watcher& watcher : watchers_) jobs.read.insert(watcher.request.job());
    return jobs.read;
  });
}

TableManager::Jobs JobQueue::jobs_in_use() const {
  TableManager::Jobs jobs{.open = loading_};
  jobs.open.insert(last_counts_.jobs().begin(), last_counts_.jobs().end());
  for (const uint64_t load : loading_) {
    if (const uint64_t base = context_.records.job(load).offered_base(); base != 0)
      std::ranges::copy(context_.records.loads_in(base), std::inserter(jobs.read, jobs.read.end()));
  }
  for (const Open& open : open_) {
    jobs.open.insert(open.job);
    const pb::JobRecord& record = context_.records.job(open.job);
    // Appends never end, so no mirror waits for them.
    jobs.running |= !record.is_append() && (!open.run || !open.run->waiting());
    jobs.read.insert(record.base_job());
    for (const uint64_t load : context_.records.loads_of(record)) jobs.read.insert(load);
    if (open.run && open.run->uses_base()) jobs.updated.insert(record.base_job());
  }
  return jobs;
}

bool JobQueue::busy() const {
  return std::ranges::any_of(open_, [](const Open& open) { return !open.run || !open.run->waiting(); });
}

JobQueue::Open* JobQueue::find_open(uint64_t job) {
  const auto found = std::ranges::find(open_, job, &Open::job);
  return found == open_.end() ? nullptr : &*found;
}

const JobRun* JobQueue::find_run(uint64_t job) const {
  const auto found = std::ranges::find(open_, job, &Open::job);
  return found == open_.end() || !found->run || found->run->over() ? nullptr : found->run.get();
}

void JobQueue::end_unstarted(uint64_t job, pb::JobState state, const std::string& error) {
  end_unstarted(context_.records.job(job), state, error);
}

void JobQueue::end_unstarted(pb::JobRecord record, pb::JobState state, const std::string& error) {
  const uint64_t job = record.id();
  invariant(find_run(job) == nullptr, "a job that has started ends itself");
  record.set_state(state);
  record.set_error(error);
  record.clear_lives();
  record.set_ended_unix_ms(context_.host.unix_ms());
  context_.records.write(Records::Change().put_job(record), {job, Counter::kSort});
  loading_.erase(job);
  tables_.unpin(job);
  open_.remove_if([&](const Open& open) { return open.job == job; });
}

uint64_t JobQueue::find_request(const pb::JobSpec& spec) const {
  return history_.find_request(spec, node_names(context_.registry.world()));
}

pb::Accepted JobQueue::begin_load(const pb::BeginLoad& request) {
  const uint64_t job = request.job();
  if (context_.records.jobs().contains(job)) return accepted(job);
  if (const uint64_t earlier = find_request(request.spec()); earlier != 0) return accepted(earlier);
  pb::JobRecord record = new_record(job);
  record.set_loading_for(request.spec().table());
  record.set_is_append(request.spec().has_append());
  *record.mutable_loader_patience() = request.patience();
  if (record.is_append()) {
    context_.appends.check_room();
    record.mutable_loader_patience()->set_yields(!request.spec().append().posts().empty());
  }
  check_on_arrival(context_.records, request.spec());
  check_expected_version(record, request.spec());
  context_.memory.admits(request.spec(), context_.memory.job_bytes(0));
  context_.records.write(Records::Change().put_job(record), {job, Counter::kLoad});
  loading_.insert(job);
  tables_.pin(job);
  return accepted(job);
}

pb::JobRecord JobQueue::loading_record(uint64_t job) const {
  const pb::JobRecord& record = context_.records.job(job);
  if (record.state() == pb::JOB_LOADING) return record;
  fail(record.state() == pb::JOB_CANCELLED ? Fault::kCancelled : Fault::kFailed, "the load has ended: {}",
       record.error());
}

pb::BaseFiles JobQueue::keep_base(uint64_t load, pb::BaseFiles offer) {
  if (!loading_.contains(load) || offer.job() == 0) return offer;
  pb::JobRecord record = context_.records.job(load);
  // A repeat that was delayed must not take away what the client has been offered.
  if (record.offered_base() != 0) return record.offered_base() == offer.job() ? offer : pb::BaseFiles();
  record.set_offered_base(offer.job());
  context_.records.write(Records::Change().put_job(record), {load, Counter::kLoad});
  return offer;
}

void JobQueue::commit_load(const pb::CommitLoad& request, const Call& call) {
  check_name("dataset", request.name());
  const Charge charge{request.job(), Counter::kLoad};
  context_.inventories.refresh(context_.registry.nodes_up(), charge, [=, this] {
    answer_or_refuse(*call, [&] {
      if (context_.records.job(request.job()).state() == pb::JOB_COMMITTED) return pb::Shortfall();
      pb::JobRecord record = loading_record(request.job());
      context_.memory.check(MemoryBudget::dataset_bytes(request.dataset()) + request.files().ByteSizeLong());
      pb::Shortfall shortfall;
      add_shortfall(context_.registry, record.id(), request.dataset(), shortfall);
      for (const uint64_t load :
           request.base_job() == 0 ? Ids() : context_.records.loads_in(request.base_job())) {
        const pb::Dataset& earlier = tables_.repairer(load).subject().dataset;  // throws if it is gone
        add_shortfall(context_.registry, load, earlier, shortfall);
        LoadChecks& checks =
            load_checks_.try_emplace(record.id(), context_.registry, record.id()).first->second;
        if (!checks.require(load, earlier)) shortfall.set_is_checking(true);
        if (!earlier.chunks().empty()) record.add_earlier_loads(load);
      }
      if (shortfall.is_checking() || !shortfall.singles().empty()) return shortfall;
      record.set_state(pb::JOB_COMMITTED);
      record.clear_lives();
      record.set_ended_unix_ms(context_.host.unix_ms());
      Records::Change change;
      change.put_job(record)
          .put("chunks", record.id(), request.dataset())
          .put_dataset(request.name(), record.id());
      if (!request.files().secret().empty()) change.put("files", record.id(), request.files());
      context_.records.write(change, charge);
      loading_.erase(record.id());
      tables_.unpin(record.id());
      return shortfall;
    });
  });
}

void JobQueue::fail_load(const pb::FailLoad& request) {
  constexpr size_t kMaxErrorBytes = 4096;
  if (loading_.contains(request.job()))
    end_unstarted(request.job(), pb::JOB_FAILED, request.error().substr(0, kMaxErrorBytes));
}

void JobQueue::fail_loads(const std::string& error) {
  for (const uint64_t job : std::set(loading_)) end_unstarted(job, pb::JOB_FAILED, error);
}

// An upload is accepted only once the nodes have said that they still hold it.
void JobQueue::submit(const pb::Submit& request, const Call& call) {
  const auto answer = [=, this] { answer_or_refuse(*call, [&] { return accept(request); }); };
  if (!loading_.contains(request.job())) return answer();
  context_.inventories.refresh(context_.registry.nodes_up(), {request.job(), Counter::kLoad}, answer);
}

void JobQueue::choose_input(pb::JobRecord& record, bool has_upload) const {
  const pb::JobSpec& spec = record.spec();
  if (spec.input_kind() == pb::INPUT_UPLOAD && has_upload) {
    record.set_chunks_job(record.id());
  } else if (spec.input_kind() == pb::INPUT_DATASET) {
    record.set_chunks_job(context_.records.dataset(spec.input()));
    for (const std::string& name : spec.more_inputs()) {
      const uint64_t load = context_.records.dataset(name);
      if (load != record.chunks_job() && std::ranges::count(record.more_chunks_jobs(), load) == 0)
        record.add_more_chunks_jobs(load);
    }
  } else if (spec.input_kind() == pb::INPUT_LOCAL) {
    *record.mutable_local_nodes() = to_id_set(local_nodes(spec));
    record.set_unstarted(true);
  } else if (spec.input_kind() != pb::INPUT_SHARED) {
    fail(Fault::kUsage, "there is no such kind of input");
  }
}

pb::Accepted JobQueue::accept(const pb::Submit& request) {
  const uint64_t job = request.job();
  const pb::JobSpec& spec = request.spec();
  if (context_.records.jobs().contains(job) && context_.records.job(job).has_spec()) return accepted(job);
  if (const uint64_t earlier = find_request(spec); earlier != 0) {
    if (loading_.contains(job))
      end_unstarted(job, pb::JOB_CANCELLED, fmt::format("job {} has the same request id", job_name(earlier)));
    return accepted(earlier);
  }
  check_name("table", spec.table());
  if (find_view(context_.records, spec.table()))
    fail(Fault::kTaken, "{} is a view; write to one of its tables", spec.table());
  if (spec.layout().part_bytes() == 0 && !spec.merge()) fail(Fault::kUsage, "--part-size must be above 0");
  if (std::ranges::count(lost_, job) > 0) fail(Fault::kFailed, "the leader changed");
  const bool upload = context_.records.jobs().contains(job);  // of input, or of removals
  if (!upload && (request.has_upload() || !spec.removals_digest().empty()))
    fail(Fault::kFailed,
         "the cluster no longer has what was uploaded for this job, as after a restore: run it again");

  pb::JobRecord record = upload ? loading_record(job) : new_record(job);
  *record.mutable_spec() = spec;
  if (!is_fleeting(record)) record.clear_loader_patience();
  record.set_nodes(static_cast<uint32_t>(context_.registry.world().nodes.size()));
  try {
    choose_input(record, upload);
    check_expected_version(record, spec);
    context_.appends.check(spec.append());
    check_memory(spec, request.upload());
  } catch (const Error& error) {
    // The upload was whole, so the verdict is kept with the spec, and holds for its request id.
    if (upload) end_unstarted(record, pb::JOB_FAILED, error.what());
    throw;
  }
  record.clear_loading_for();
  record.set_state(pb::JOB_QUEUED);
  if (const Ids takedowns = takedowns_to_apply(context_.records, spec, request.base_job());
      !takedowns.empty())
    *record.mutable_takedowns() = to_id_set(takedowns);
  Records::Change change;
  if (upload) {
    pb::Accepted not_yet;
    add_shortfall(context_.registry, job, request.upload(), *not_yet.mutable_shortfall());
    if (!not_yet.shortfall().singles().empty()) return not_yet;
    change.put("chunks", job, request.upload());
    if (request.base_job() != 0) tables_.repairer(request.base_job());  // throws if it is gone
    record.set_base_job(request.base_job());
    if (request.has_files()) {
      pb::JobInput input;
      input.set_secret(request.files().secret());
      *input.mutable_own_files() = request.files();
      input.set_reuses_files(request.base_job() != 0);
      change.put_packed("input", job, input);
    }
    // The bound has room for a short list, which then needs no write of its own.
    constexpr size_t kShortBytes = 512;
    if (request.upload().ByteSizeLong() + request.files().ByteSizeLong() > kShortBytes)
      store_progress(context_.records, record, std::exchange(change, {}), {job, Counter::kLoad});
  }
  store_progress(context_.records, record, change.put_job(record), {job, Counter::kSort});
  loading_.erase(job);
  tables_.unpin(job);
  open_.push_back({.job = job});
  return accepted(job);
}

JobRun& JobQueue::run_of(const Call& call) {
  const Open* open = find_open(call->charge.job);
  if (open == nullptr || !open->run) fail(Fault::kCancelled, "the job is not running");
  return *open->run;
}

void JobQueue::cancel(uint64_t job, const Call& call) {
  history_.check_known(job);
  const Open* open = find_open(job);
  if (open != nullptr && open->run) {
    open->run->cancel();
  } else if (context_.records.job(job).state() <= pb::JOB_QUEUED) {
    end_unstarted(job, pb::JOB_CANCELLED, "the job was cancelled");
  }
  // An earlier verdict may be waiting for its report.
  pb::WatchJob verdict;
  verdict.set_job(job);
  watchers_.push_back({verdict, call, INT64_MAX});
}

// Until its report is complete.
bool JobQueue::is_running(uint64_t job) const {
  return find_run(job) != nullptr || last_counts_.jobs().contains(job);
}

// The verdict is shown only with its full report. But whoever cancels a job need not wait for that.
pb::JobState JobQueue::shown_state(uint64_t job) const {
  const pb::JobState state = context_.records.job(job).state();
  return state != pb::JOB_CANCELLED && is_running(job) ? pb::JOB_RUNNING : state;
}

pb::JobView JobQueue::view(uint64_t job, bool with_report) {
  pb::JobView view;
  *view.mutable_record() = context_.records.job(job);
  view.mutable_record()->set_state(shown_state(job));
  view.mutable_record()->clear_lives();
  if (const JobRun* run = find_run(job)) {
    run->describe_progress(view);
    if (!run->has_place() && !run->waiting()) view.set_phase(wait_for_place(context_.memory));
    if (with_report) *view.mutable_report() = run->report();
    return view;
  }
  view.set_mirror_state(tables_.mirror_state(view.record()));
  if (view.mirror_state() == pb::MIRROR_STATE_RUNNING) {
    const pb::DiskRefusal& refusal = *view.mutable_refusal() = tables_.repairer(job).refusal();
    // A copy that has run for so long has probably found room.
    if (!refusal.error().empty() && refusal.ended_ago_ms() < kCopyStallMs)
      view.set_waiting_for(fmt::format("a disk that takes its copies ({})", refusal.error()));
  }
  if (view.record().state() == pb::JOB_QUEUED) view.set_phase(wait_for_place(context_.memory));
  if (const uint64_t ahead = view.record().state() == pb::JOB_QUEUED ? job_ahead_of(view.record()) : 0)
    view.set_phase(fmt::format("waiting: job {} was submitted to this table first", job_name(ahead)));
  if (with_report)
    *view.mutable_report() =
        view.record().has_summary() ? view.record().summary() : read_report(context_, job);
  view.mutable_record()->clear_summary();
  return view;
}

pb::JobList JobQueue::list() {
  pb::JobList list;
  for (const pb::JobRecord* record : oldest_first(context_.records)) {
    if (record->is_append() && record->state() > pb::JOB_RUNNING) continue;
    const bool has_failed_upload = record->state() == pb::JOB_FAILED && !record->loading_for().empty();
    if (record->has_spec() || record->state() == pb::JOB_LOADING || has_failed_upload)
      *list.add_jobs() = view(record->id(), false);
  }
  return list;
}

void JobQueue::watch(const pb::WatchJob& request, const Call& call) {
  history_.check_known(request.job());
  const pb::JobView now = view(request.job(), false);
  const auto wait = [=, this] {
    watchers_.push_back({request, call, context_.host.steady_ms() + request.wait_ms()});
  };
  if (request.report() && !request.mirrored() && request.wait_ms() == 0 &&
      now.mirror_state() == pb::MIRROR_STATE_RUNNING) {
    tables_.recount(request.job(), false, wait);
  } else {
    wait();
  }
}

void JobQueue::answer_watchers(int64_t now_ms) {
  // A report shows only what is stored, so it waits a moment for bytes that are about to be.
  constexpr int64_t kMostTidyingMs = 1000;
  watchers_.remove_if([&](Watcher& watcher) {
    const uint64_t job = watcher.request.job();
    if (const pb::JobRecord& record = context_.records.job(job);
        watcher.request.verdict_only() && record.state() > pb::JOB_RUNNING) {
      pb::JobView verdict;
      *verdict.mutable_record() = record;
      watcher.call->answer(verdict.SerializeAsString());
      return true;
    }
    const bool waits = shown_state(job) <= pb::JOB_RUNNING ||
                       (watcher.request.mirrored() && !is_running(job) &&
                        tables_.mirror_state(context_.records.job(job)) == pb::MIRROR_STATE_RUNNING);
    if (waits ? now_ms < watcher.deadline_ms : watcher.request.report() && is_running(job)) return false;
    if (watcher.request.report() && !is_running(job)) {
      watcher.due_ms = std::min(watcher.due_ms, now_ms);
      if (!tables_.is_tidying(job))
        store_late_bookkeeping(context_, job);
      else if (now_ms - watcher.due_ms < kMostTidyingMs)
        return false;
    }
    watcher.call->answer(view(job, watcher.request.report()).SerializeAsString());
    return true;
  });
}

}  // namespace prefixsort
