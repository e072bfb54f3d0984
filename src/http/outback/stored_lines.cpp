#include "http/outback/stored_lines.h"

#include <fmt/ranges.h>

#include "base/disk_call.h"
#include "client/append.h"
#include "client/job_spec.h"
#include "client/jobs.h"
#include "client/reading/table_set.h"
#include "http/http_error.h"
#include "http/streamed_body.h"

namespace prefixsort {
namespace {

using Starts = std::span<const std::string>;

// Reads from the first start towards the last, until it has passed more other lines than look-ups would cost.
// Returns how many starts are done, which is at least one.
size_t visit_run(const ApiCall& call, Starts starts, const auto& visit) {
  constexpr size_t kLinesPerLookUp = 256;
  KeyBounds bounds;
  bounds.keep_prefix(starts.back());
  bounds.from = starts.front();
  TableSet tables(call.client, call.names[0], {.bounds = bounds});
  if (tables.is_view()) fail(Fault::kUsage, "{} is a view; name one of its tables", call.names[0]);
  size_t done = 0;
  size_t passed = 0;
  for (TableCursor lines(tables.head(),
                         {.slices = tables.head().everything(), .bounds = bounds, .as_stored = true});
       lines.next();) {
    const std::string_view line = lines.entry().key;
    for (; starts[done] < line && !line.starts_with(starts[done]); ++done) passed = 0;
    if (line.starts_with(starts[done])) {
      visit(starts[done], line);
    } else if (++passed > kLinesPerLookUp) {
      return done;
    }
  }
  return starts.size();
}

// The table's open jobs, up to this one. Appends are left out unless it is among them.
Ids jobs_ahead(const ApiCall& call, std::optional<uint64_t> job) {
  Ids ahead;
  const pb::JobList list = list_jobs(call.client, call.names[0]);
  for (const pb::JobView& view : list.jobs()) {
    const pb::JobRecord& record = view.record();
    if (record.id() == job) break;
    // An append takes its place once it has been uploaded, which is then behind this job.
    if (record.is_append() && (!job || record.state() == pb::JOB_LOADING)) continue;
    const std::string& table = record.has_spec() ? record.spec().table() : record.loading_for();
    if (table == call.names[0] && !has_ended(view)) ahead.push_back(record.id());
  }
  return ahead;
}

void await_end(const ApiCall& call, uint64_t job) try {
  constexpr uint32_t kLookMs = 1000;
  while (!has_ended(fetch_job(call.client, job, kLookMs)))
    if (call.connection.has_client_left()) throw ClientGone("the client left before its turn");
} catch (const Error& error) {
  if (error.fault() != Fault::kMissing) throw;  // only a job that has ended is forgotten
}

}  // namespace

void visit_stored(const ApiCall& call, const std::vector<std::string>& starts,
                  const std::function<void(const std::string& start, std::string_view line)>& visit) {
  // A run that is given up has fetched more than a look-up, so while they fail, ever fewer are tried.
  constexpr size_t kMostPerRun = 256;
  size_t singles = 0;
  size_t pause = 4;
  for (Starts rest = starts; !rest.empty();) {
    const size_t done =
        visit_run(call, rest.first(singles > 0 ? 1 : std::min(kMostPerRun, rest.size())), visit);
    rest = rest.subspan(done);
    if (singles > 0) {
      --singles;
    } else {
      pause = done > 2 ? 4 : std::min(2 * pause, kMostPerRun);
      singles = done > 2 ? 0 : pause;
    }
  }
}

ParkedText::ParkedText(const ApiCall& call, std::string text) {
  constexpr size_t kMostHeldBytes = 64 << 10;
  if (text.size() <= kMostHeldBytes) {
    text_ = std::move(text);
    return;
  }
  file_ = File::temporary(call.gateway.scratch());
  file_.write_at(0, text);
}

uint64_t remove_in_turn(const ApiCall& call, Remover remover,
                        const std::function<std::set<std::string>()>& find) {
  constexpr uint64_t kSortBytes = 16 << 20;
  // The list goes through this disk, while the table's later jobs wait.
  if (hang_watch().hangs(Storage::kOwn))
    fail(Fault::kDisk, "this node's disk hangs; send it to another node");
  pb::JobSpec spec =
      JobRequest{
          .table = call.names[0], .patience = "1m", .priority = "high", .allow_empty = true, .merge = true}
          .to_spec();
  spec.set_is_delete(remover == Remover::kDelete);
  if (remover == Remover::kPost) spec.set_mirror(append_spec(call.names[0], false).mirror());
  const UploadOptions options{.scratch = call.gateway.scratch(), .runs_on_node = true};
  Upload upload(call.client, spec, nullptr, options);
  size_t count = 0;
  try {
    // Whatever the client posts after it has given up is then behind this job.
    call.check_is_awaited();
    Gateway::Slot turn = call.gateway.take_removal_turn();
    if (const Ids ahead = jobs_ahead(call, upload.job()); !ahead.empty()) {
      turn = nullptr;
      for (const uint64_t job : ahead) await_end(call, job);
      turn = call.gateway.take_removal_turn();
    }
    const std::set<std::string> found = find();
    count = found.size();
    if (count > 0) {
      // Only now, since a job that begins as an append holds no place while it loads, and may remove nothing.
      if (remover == Remover::kPost) upload.set_posts({});
      const std::string lines = fmt::format("{}\n", fmt::join(found, "\n"));
      upload.store_removals({open_text(lines, "the lines to delete"), {}, {options.scratch, {}, kSortBytes}},
                            options);
    }
  } catch (const std::exception& error) {
    fail_load(call.client, upload.job(), Error(Fault::kFailed, error.what()));
    throw;
  }
  if (count == 0) {
    cancel_job(call.client, upload.job());
  } else {
    await_commit(call.client, upload.submit());
  }
  return count;
}

bool has_open_job(const ApiCall& call) { return !jobs_ahead(call, std::nullopt).empty(); }

}  // namespace prefixsort
