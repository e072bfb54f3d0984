#include "leader/jobs/job_history.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "base/checksum.h"
#include "job/versions.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

constexpr size_t kBatchJobs = 32;

uint64_t hash_of_request(const pb::JobSpec& spec) {
  return checksum(spec.request_id(), checksum(spec.table()));
}

// Completes "job ID ...", or is empty if the request is the same.
std::string_view difference(const pb::JobRecord& job, pb::JobSpec spec, std::vector<std::string> nodes) {
  const pb::JobSpec& first = job.spec();
  if (first.merge() != spec.merge()) return first.merge() ? "was a merge" : "was a submit";
  nodes.resize(job.nodes());
  const bool same_nodes = spec.input_kind() != pb::INPUT_LOCAL ||
                          (first.has_nodes() && spec.nodes() == first.nodes()) ||
                          select_nodes(nodes, spec.nodes()) == to_ids(job.local_nodes());
  if (first.input_kind() != spec.input_kind() || inputs_of(first) != inputs_of(spec) || !same_nodes)
    return "had other input";
  // A client asks once before it has read its input.
  if (!spec.upload_digest().empty() && spec.upload_digest() != first.upload_digest())
    return first.upload_digest().empty()
               ? "is of release 0.4.0, which kept nothing to compare this input with"
               : "had other input";
  if (first.removals_digest() != spec.removals_digest()) return "had other removals";
  spec.clear_nodes();
  if (first.has_nodes()) spec.set_nodes(first.nodes());
  spec.set_upload_digest(first.upload_digest());
  // A repeat of a restore is the same request, whichever backups the place has by then.
  if (spec.input_kind() == pb::INPUT_BACKUP) {
    *spec.mutable_layout() = first.layout();
    spec.clear_backup();
    if (first.has_backup()) *spec.mutable_backup() = first.backup();
    if (!first.has_backup() && spec.keep() == 0) spec.set_keep(first.keep());  // release 0.8.0 filled it in
  }
  // A merge is given its base's part size when it starts.
  if (spec.layout().part_bytes() == 0) spec.mutable_layout()->set_part_bytes(first.layout().part_bytes());
  return first.SerializeAsString() == spec.SerializeAsString() ? "" : "had other options";
}

[[noreturn]] void refuse(const pb::JobSpec& spec, const std::string& job, std::string_view why) {
  fail(Fault::kTaken,
       "nothing was done: {} with the --request-id '{}' {}; use another id if this is new work", job,
       spec.request_id(), why);
}

}  // namespace

uint64_t JobHistory::find_request(const pb::JobSpec& spec, std::vector<std::string> nodes) const {
  if (spec.request_id().empty()) return 0;
  for (const auto& [id, job] : records_.jobs()) {
    if (job.spec().request_id() != spec.request_id() || job.spec().table() != spec.table()) continue;
    const std::string name = "job " + job_name(id);
    if (const std::string_view why = difference(job, spec, std::move(nodes)); !why.empty())
      refuse(spec, name,
             fmt::format("{}{}", why, job.state() == pb::JOB_COMMITTED ? ", and has committed" : ""));
    if (is_undone(job))
      refuse(spec, name, "has already committed, and its version was then rolled back or removed");
    return id;
  }
  for (const std::string_view kind : {"forgotten", "taken"}) {
    visit_batches(kind, [&](const pb::ForgottenJobs& batch) {
      if (std::ranges::count(batch.requests(), hash_of_request(spec)) > 0)
        refuse(spec, "a job", "ended too long ago for its record to be kept");
    });
  }
  return 0;
}

void JobHistory::check_known(uint64_t job) const {
  if (records_.job(job).submitted_unix_ms() == 0)
    fail(Fault::kMissing, "there is no job {} any more; it ended too long ago", job_name(job));
}

// Up to release 0.8.0, a table that was removed counted its versions from 1 again.
bool JobHistory::is_undone(const pb::JobRecord& job) const {
  const auto restarts_table = [&](const auto& entry) {
    const pb::JobRecord& other = entry.second;
    return other.version() == 1 && other.sequence() > job.sequence() &&
           other.spec().table() == job.spec().table();
  };
  return job.state() == pb::JOB_COMMITTED &&
         (is_rolled_back(records_.table_or_empty(job.spec().table()), job.version()) ||
          std::ranges::any_of(records_.jobs(), restarts_table));
}

pb::ForgottenJobs JobHistory::batch_of(std::string_view kind, uint64_t number) const {
  return records_.get<pb::ForgottenJobs>(kind, number).value_or(pb::ForgottenJobs());
}

void JobHistory::visit_batches(std::string_view kind,
                               const std::function<void(const pb::ForgottenJobs&)>& visit) const {
  for (const uint64_t number : records_.jobs_with(kind)) visit(batch_of(kind, number));
}

void JobHistory::advance(const World& world, const std::function<std::set<uint64_t>()>& in_use) {
  if (std::exchange(recalled_version_, files_.version()) != files_.version()) recall_jobs_with_files();
  if (records_.jobs().size() < weighed_jobs_ + kBatchJobs) return;
  const std::vector<const pb::JobRecord*> jobs = surplus(in_use());
  weighed_jobs_ = jobs.size() < kBatchJobs ? records_.jobs().size() : 0;
  if (jobs.size() >= kBatchJobs) forget(std::span(jobs).last(kBatchJobs), world);
}

// Only a record that says that a job has ended lets its files go, and a node that was away may bring some
// back. The verdict is made up, so `check_known` keeps it from clients.
void JobHistory::recall_jobs_with_files() {
  std::set<uint64_t> unknown;
  for (const auto& [job, files] : files_.jobs()) {
    if (!records_.jobs().contains(job) && !strangers_.contains(job)) unknown.insert(job);
  }
  if (unknown.empty()) return;
  visit_batches("forgotten", [&](const pb::ForgottenJobs& batch) {
    for (const uint64_t job : batch.jobs()) {
      if (unknown.erase(job) == 0) continue;
      pb::JobRecord record;
      record.set_id(job);
      record.set_state(pb::JOB_CANCELLED);
      records_.amend(Records::Change().put_job(record));
    }
  });
  strangers_.merge(unknown);
}

// The records that nothing needs, and that pass an eighth of the memory. The oldest is last.
std::vector<const pb::JobRecord*> JobHistory::surplus(std::set<uint64_t> in_use) const {
  for (const std::string_view kind : {"manifest", "layer", "plan", "chunks", "input", "files", "report"})
    std::ranges::copy(records_.jobs_with(kind), std::inserter(in_use, in_use.end()));
  std::vector<const pb::JobRecord*> jobs;
  for (const auto& [id, job] : records_.jobs()) {
    if (job.state() > pb::JOB_RUNNING && !in_use.contains(id) && !files_.jobs().contains(id))
      jobs.push_back(&job);
  }
  std::ranges::sort(jobs, std::greater(), &pb::JobRecord::ended_unix_ms);
  // All are listed in one message, where each takes under half of what it does here.
  const uint64_t most_bytes = std::min<uint64_t>(memory_bytes_ / 8, kMaxMessageBytes);
  uint64_t bytes = 0;
  size_t appends = 0;
  std::erase_if(jobs, [&](const pb::JobRecord* job) {
    // Appends would push out all others. But `is_undone` needs one that made a table.
    if (job->is_append() && job->version() != 1) return ++appends <= kBatchJobs;
    return (bytes += Records::memory_bytes_of("job/", job->ByteSizeLong())) <= most_bytes;
  });
  return jobs;
}

void JobHistory::forget(std::span<const pb::JobRecord* const> jobs, const World& world) {
  Records::Change change;
  pb::ForgottenJobs batch;
  std::map<uint64_t, uint64_t> bases;
  for (const pb::JobRecord* job : jobs) {
    change.drop("job", job->id());
    batch.add_jobs(job->id());
    if (!job->spec().request_id().empty()) batch.add_requests(hash_of_request(job->spec()));
    bases[job->id()] = job->base_job();
  }
  // A version's stored bytes are found along its chain of bases, which must not break.
  for (const auto& [id, job] : records_.jobs()) {
    if (bases.contains(id) || !bases.contains(job.base_job()) || job.state() != pb::JOB_COMMITTED) continue;
    pb::JobRecord linked = job;
    while (bases.contains(linked.base_job()) && bases.at(linked.base_job()) != 0)
      linked.set_base_job(bases.at(linked.base_job()));
    change.put_job(linked);
  }
  Ids numbers = records_.jobs_with("forgotten");
  std::ranges::sort(numbers);
  Ids away;
  for (NodeId node = 0; node < world.nodes.size(); ++node) {
    if (!world.nodes[node].keeps() && !world.nodes[node].drained) away.push_back(node);
  }
  if (!away.empty()) {
    const pb::ForgottenJobs last =
        numbers.empty() ? pb::ForgottenJobs() : batch_of("forgotten", numbers.back());
    const uint64_t latest = std::ranges::max(records_.jobs() | std::views::values |
                                             std::views::transform(&pb::JobRecord::sequence));
    *batch.mutable_away() = to_id_set(away);
    batch.set_away_sequence(std::ranges::includes(to_ids(last.away()), away) ? last.away_sequence() : latest);
    batch.set_least_sequence(std::ranges::min(jobs, {}, &pb::JobRecord::sequence)->sequence());
  }
  change.put("forgotten", numbers.empty() ? 0 : numbers.back() + 1, batch);
  if (numbers.size() * Records::memory_bytes_of("forgotten/", 16 * kBatchJobs) > memory_bytes_ / 16)
    keep_only_requests(least_needed(numbers, away), change);
  records_.write(change, {});
}

// The oldest that has no job whose files may be on a node which is still away.
uint64_t JobHistory::least_needed(const Ids& batches, const Ids& away) const {
  for (const uint64_t number : batches) {
    const pb::ForgottenJobs batch = batch_of("forgotten", number);
    if (batch.least_sequence() > batch.away_sequence() ||
        std::ranges::find_first_of(away, to_ids(batch.away())) == away.end())
      return number;
  }
  return batches.front();
}

// An id that became free would let a late retry of a merge add its keys again.
void JobHistory::keep_only_requests(uint64_t number, Records::Change& change) const {
  constexpr int kBatchRequests = 512;
  change.drop("forgotten", number);
  const pb::ForgottenJobs oldest = batch_of("forgotten", number);
  if (oldest.requests().empty()) return;
  uint64_t last = records_.jobs_with("taken").size();
  if (last == 0 || batch_of("taken", last).requests_size() >= kBatchRequests) ++last;
  pb::ForgottenJobs taken = batch_of("taken", last);
  taken.mutable_requests()->MergeFrom(oldest.requests());
  change.put("taken", last, taken);
}

}  // namespace prefixsort
