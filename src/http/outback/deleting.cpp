#include "http/outback/deleting.h"

#include <set>

#include "base/ascii.h"
#include "client/job_spec.h"
#include "client/jobs.h"
#include "client/reading/table_read.h"
#include "http/append_routes.h"
#include "http/http_error.h"
#include "http/outback/answer.h"
#include "http/outback/captures.h"
#include "http/streamed_body.h"

namespace prefixsort {
namespace {

// As a query gives it. The line must be understood.
std::string as_answered(const CdxLine& line) {
  std::vector<std::string> values;
  for (const std::string_view name : split(kOutbackFields, ',')) values.push_back(outback_text(line, name));
  return fmt::to_string(fmt::join(values, " "));
}

// Both have the same key and time. A file and an offset name a record; without them, all fields must.
bool is_same_capture(const CdxLine& posted, const CdxLine& stored) {
  const auto agrees = [&](std::string_view name) {
    return outback_text(posted, name) == outback_text(stored, name);
  };
  if (outback_text(posted, "filename") != "-" && outback_text(posted, "offset") != "-")
    return agrees("filename") && agrees("offset");
  const std::vector<std::string_view> names = split(kOutbackFields, ',');
  const auto all_agree = [&](const CdxLine& line) {
    return std::ranges::all_of(
        line.fields().subspan(2),
        [&](std::string_view name) { return posted.field(name) == stored.field(name) || agrees(name); },
        &CdxField::name);
  };
  return std::ranges::all_of(std::span(names).subspan(2), agrees) &&
         (!posted.is_cdxj() || !stored.is_cdxj() || (all_agree(posted) && all_agree(stored)));
}

// The stored lines that a body names. Those that are taken down must go too, or a lift would bring them back.
class NamedCaptures {
 public:
  NamedCaptures(const ApiCall& call, std::string_view body) : call_(call) {
    for (const std::string_view line : split(body, '\n'))
      if (const auto posted = find_capture(line)) add(CdxLine(*posted));
  }

  size_t size() const { return found_.size(); }
  std::string lines() const { return fmt::format("{}\n", fmt::join(found_, "\n")); }

 private:
  void add(const CdxLine& posted) {
    const std::string own_start = fmt::format("{} {} ", posted.urlkey(), posted.timestamp());
    const bool has_start = keeps_keys_ && is_digits(posted.timestamp());
    if (has_start && trimmed(posted.text()).size() < own_start.size()) {
      add_those(own_start, [](const CdxLine&) { return true; });
      return;
    }
    // A submitted line may have another key or time than a post would get. And with spaces in its values,
    // only its whole text tells what it names.
    const auto is_named = [&](const CdxLine& stored) {
      return stored.text() == posted.text() ||
             (stored.is_understood() && (as_answered(stored) == posted.text() ||
                                         (posted.is_understood() && is_same_capture(posted, stored))));
    };
    const bool is_found = add_those(own_start, is_named);
    if (has_start && posted.is_understood()) return;
    std::string as_posted;
    try {
      as_posted = to_stored_capture(posted.text());
    } catch (const Error&) {
      if (is_found) return;
      throw;
    }
    const CdxLine remade(as_posted);
    const std::string start = fmt::format("{} {} ", remade.urlkey(), remade.timestamp());
    if (start != own_start) add_those(start, is_named);
  }

  // Returns whether there were any.
  bool add_those(const std::string& start, const std::function<bool(const CdxLine&)>& is_named) {
    std::string lines;
    TableRead(call_.client, call_.names[0], {.prefix = start, .as_stored = true})
        .write_lines([&](std::string_view more) {
          if (lines.append(more).size() + found_bytes_ > 2 * kMostSmallPostBytes)
            throw HttpError(413,
                            "nothing was done: one request may delete 2 MiB of lines; use `merge --remove`");
        });
    bool any = false;
    for (const std::string_view text : split(lines, '\n')) {
      if (!is_named(CdxLine(trimmed(text, "\r")))) continue;
      if (found_.emplace(text).second) found_bytes_ += text.size();
      any = true;
    }
    return any;
  }

  const ApiCall& call_;
  bool keeps_keys_ = call_.target.text("recanonicalize") == "0";
  std::set<std::string> found_;
  size_t found_bytes_ = 0;
};

// The table's open jobs, up to this one. Appends are left out unless it is among them.
Ids jobs_ahead(const ApiCall& call, std::optional<uint64_t> job) {
  Ids ahead;
  const pb::JobList list = list_jobs(call.client);
  for (const pb::JobView& view : list.jobs()) {
    const pb::JobRecord& record = view.record();
    if (record.id() == job) break;
    const std::string& table = record.has_spec() ? record.spec().table() : record.loading_for();
    if (table == call.names[0] && !has_ended(view) && (job || !record.is_append()))
      ahead.push_back(record.id());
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

uint64_t delete_captures(const ApiCall& call) {
  constexpr uint64_t kSortBytes = 16 << 20;
  const pb::JobSpec spec =
      JobRequest{.table = call.names[0], .patience = "1m", .allow_empty = true, .merge = true}.to_spec();
  const Gateway::Slot turn = call.gateway.take_turn();
  const std::string body = call.read_text(kMostSmallPostBytes);
  // A bad body, or one with nothing to do, needs no job.
  const bool is_behind_job = !jobs_ahead(call, std::nullopt).empty();
  if (NamedCaptures(call, body).size() == 0 && !is_behind_job) return 0;

  // The lines that count are those of the version that the merge will change.
  const UploadOptions options{.scratch = call.gateway.scratch(), .runs_on_node = true};
  Upload upload(call.client, spec, nullptr, options);
  size_t count = 0;
  try {
    for (const uint64_t job : jobs_ahead(call, upload.job())) await_end(call, job);
    const NamedCaptures captures(call, body);
    count = captures.size();
    if (count > 0) {
      const std::string lines = captures.lines();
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

}  // namespace prefixsort
