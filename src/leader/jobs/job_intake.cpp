// How the job queue takes in jobs and loads.

#include <algorithm>

#include "job/versions.h"
#include "leader/change_log.h"
#include "leader/jobs/job_queue.h"
#include "leader/planning/base_files.h"
#include "leader/tables/table_changes.h"
#include "leader/tables/views.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

pb::Accepted accepted(uint64_t job) {
  pb::Accepted reply;
  reply.set_job(job);
  return reply;
}

std::vector<std::string> node_names(const World& world) {
  std::vector<std::string> names;
  for (const NodeView& node : world.nodes) names.push_back(node.name);
  return names;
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

pb::JobRecord JobQueue::new_record(uint64_t job) {
  if (job == 0) fail(Fault::kUsage, "a job needs an id");
  pb::JobRecord record;
  record.set_id(job);
  record.set_submitted_unix_ms(context_.host.unix_ms());
  record.set_sequence(++last_sequence_);
  context_.world.note_lives(record);
  return record;
}

// Spares the client the wait, and the upload. The check that counts is at the commit.
void JobQueue::check_expected_version(const pb::JobRecord& record, const pb::JobSpec& spec) const {
  if (find_view(context_.records, spec.table()))
    fail(Fault::kTaken, "{} is a view; write to one of its tables", spec.table());
  check_not_upset(record, spec);
  if (job_ahead_of(record) == 0) check_table(context_.records, spec);
}

// Spares the client the sort. A night has about as many ranges as its base, and a first one about one a node.
void JobQueue::check_memory(const pb::Submit& request) {
  const pb::JobSpec& spec = request.spec();
  const uint64_t base =
      spec.from_scratch() ? 0 : current_version(context_.records.table_or_empty(spec.table())).job();
  uint64_t ranges = base == 0 ? context_.host.cluster->nodes.size() : tables_.version(base).items();
  if (request.has_plan()) ranges = request.plan().weights_size();
  context_.memory.admits(spec,
                         context_.memory.job_bytes(ranges) + MemoryBudget::dataset_bytes(request.upload()));
}

// A node that is down or drained may have files too, so only the user can leave it out or retire it.
Ids JobQueue::local_nodes(const pb::JobSpec& spec) const {
  return select_nodes(node_names(context_.world), context_.host.cluster->without_retired(spec.nodes()));
}

uint64_t JobQueue::find_request(const pb::JobSpec& spec) const {
  return history_.find_request(spec, node_names(context_.registry.world()));
}

pb::Accepted JobQueue::begin_load(const pb::BeginLoad& request) {
  const uint64_t job = request.job();
  if (context_.records.jobs().contains(job)) {
    // A client repeats this call only before it hands its load over. So this one has drawn another's id.
    const pb::JobRecord& known = context_.records.job(job);
    if (known.has_spec() || known.state() == pb::JOB_COMMITTED)
      fail(Fault::kFailed, "another job has the id {}; run it again", job_name(job));
    return accepted(job);
  }
  if (const uint64_t earlier = find_request(request.spec()); earlier != 0 || job == 0)
    return accepted(earlier);
  pb::JobRecord record = new_record(job);
  record.set_loading_for(request.spec().table());
  if (record.loading_for().empty()) record.set_loading_dataset(request.spec().input());
  record.set_is_append(request.spec().has_append());
  *record.mutable_loader_patience() = request.patience();
  if (request.spec().is_delete() || (request.spec().merge() && !request.spec().removals_digest().empty()))
    record.mutable_new_marks();  // so that submits behind it know
  if (record.is_append()) {
    context_.appends.check_room();
    record.mutable_loader_patience()->set_yields(!request.spec().append().posts().empty());
  } else {
    context_.appends.note_removal(request.spec().table());
  }
  if (request.has_ticket()) check_not_upset_since(context_.records, request.ticket(), request.spec());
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

void JobQueue::commit_load(const pb::Request& whole, const Call& call) {
  check_name("dataset", whole.commit_load().name());
  const Charge charge{whole.commit_load().job(), Counter::kLoad};
  context_.inventories.refresh(context_.registry.nodes_up(), charge, [=, this] {
    answer_or_refuse(*call, [&] {
      const pb::CommitLoad& request = whole.commit_load();
      const LoggedChange logged(context_, whole);
      if (context_.records.job(request.job()).state() == pb::JOB_COMMITTED) return pb::Shortfall();
      pb::JobRecord record = loading_record(request.job());
      context_.memory.check(MemoryBudget::dataset_bytes(request.dataset()) + request.files().ByteSizeLong());
      pb::Shortfall shortfall;
      add_shortfall(context_.registry, record.id(), request.dataset(), shortfall);
      for (const uint64_t load :
           request.base_job() == 0 ? Ids() : context_.records.loads_in(request.base_job())) {
        const pb::Dataset& earlier = tables_.version(load).subject().dataset;  // throws if it is gone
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
  if (!loading_.contains(request.job())) return;
  end_unstarted(request.job(), pb::JOB_FAILED, request.error().substr(0, kMaxErrorBytes));
  if (request.error().find(describe_errno(ENOSPC)) == std::string::npos) return;
  for (auto& [job, loader] : loaders_) loader.holds_needed_room = true;
}

void JobQueue::fail_loads(const std::string& error) {
  for (const uint64_t job : std::set(loading_)) end_unstarted(job, pb::JOB_FAILED, error);
}

// An upload is accepted only once the nodes have said that they still hold it.
void JobQueue::submit(const pb::Request& whole, const Call& call) {
  const pb::Submit& request = whole.submit();
  const auto answer = [whole, call, this] {
    answer_or_refuse(*call, [&] {
      const LoggedChange logged(context_, whole);
      return accept(whole.submit());
    });
  };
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
  } else if (spec.input_kind() != pb::INPUT_SHARED && spec.input_kind() != pb::INPUT_BACKUP) {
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
  if (spec.layout().part_bytes() == 0 && !spec.merge()) fail(Fault::kUsage, "--part-size must be above 0");
  if (std::ranges::count(lost_, job) > 0) fail(Fault::kFailed, "the leader changed");
  const bool upload = context_.records.jobs().contains(job);  // of input, or of removals
  if (!upload &&
      (request.has_upload() || spec.input_kind() == pb::INPUT_BACKUP || !spec.removals_digest().empty()))
    fail(Fault::kFailed,
         "the cluster no longer has what was uploaded for this job, as after a restore: run it again");

  pb::JobRecord record = upload ? loading_record(job) : new_record(job);
  *record.mutable_spec() = spec;
  if (!upload) context_.appends.note_removal(spec.table());
  if (record.is_append()) record.set_sequence(++last_sequence_);
  if (!is_fleeting(record)) record.clear_loader_patience();
  record.set_nodes(static_cast<uint32_t>(context_.registry.world().nodes.size()));
  try {
    choose_input(record, upload);
    check_expected_version(record, spec);
    context_.appends.check(spec.append());
    context_.appends.check_order(spec.table(), spec.append());
    check_memory(request);
  } catch (const Error& error) {
    // The upload was whole, so the verdict is kept with the spec, and holds for its request id.
    if (upload) end_unstarted(record, pb::JOB_FAILED, error.what());
    throw;
  }
  record.clear_loading_for();
  record.set_state(pb::JOB_QUEUED);
  if (request.has_new_marks()) *record.mutable_new_marks() = request.new_marks();
  if (const Ids takedowns = takedowns_to_apply(context_.records, spec, request.base_job());
      !takedowns.empty())
    *record.mutable_takedowns() = to_id_set(takedowns);
  record.set_applies_all_urls(record.has_takedowns());
  Records::Change change;
  if (upload) {
    pb::Accepted not_yet;
    add_shortfall(context_.registry, job, request.upload(), *not_yet.mutable_shortfall());
    if (!not_yet.shortfall().singles().empty()) return not_yet;
    change.put("chunks", job, request.upload());
    if (request.base_job() != 0) tables_.version(request.base_job());  // throws if it is gone
    record.set_base_job(request.base_job());
    // An earlier leader may have got so far.
    if (request.has_plan() && !context_.records.has("plan", job)) change.put("plan", job, request.plan());
    if (request.has_files()) {
      pb::JobInput input;
      input.set_secret(request.files().secret());
      *input.mutable_own_files() = request.files();
      input.set_reuses_files(request.base_job() != 0);
      change.put_packed("input", job, input);
    }
    // The bound has room for a short list, which then needs no write of its own.
    constexpr size_t kShortBytes = 512;
    if (request.has_plan() || request.upload().ByteSizeLong() + request.files().ByteSizeLong() > kShortBytes)
      store_progress(context_.records, record, std::exchange(change, {}), {job, Counter::kLoad});
  }
  store_progress(context_.records, record, change.put_job(record), {job, Counter::kSort});
  loading_.erase(job);
  tables_.unpin(job);
  open_.push_back({.job = job});
  return accepted(job);
}

}  // namespace prefixsort
