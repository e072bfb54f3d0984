#include <fcntl.h>

#include "base/duration.h"
#include "client/job_json.h"
#include "client/job_spec.h"
#include "client/jobs.h"
#include "client/upload.h"
#include "http/http_error.h"
#include "http/preconditions.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr uint64_t kMaxJsonBytes = 16 << 10;
constexpr uint64_t kMaxUploadBytes = uint64_t{1} << 30;
constexpr uint64_t kMaxWindowBytes = 8 << 20;
constexpr size_t kUploadThreads = 2;
constexpr uint64_t kMaxWaitMs = 60'000;

// A job's options, by their names in a JSON body or a query.
std::map<std::string_view, std::string*> text_options(JobRequest& request) {
  return {{"part_size", &request.part_size},
          {"mirror", &request.mirror},
          {"optimize", &request.optimize},
          {"patience", &request.patience},
          {"priority", &request.priority},
          {"nodes", &request.nodes},
          {"max_shrink", &request.max_shrink},
          {"if_version", &request.if_version},
          {"keep", &request.keep},
          {"request_id", &request.request_id}};
}

std::map<std::string_view, bool*> flag_options(JobRequest& request) {
  return {{"unique", &request.unique},
          {"skip_cdx_header", &request.skip_cdx_header},
          {"allow_empty", &request.allow_empty}};
}

std::vector<std::string_view> option_names() {
  JobRequest any;
  std::vector<std::string_view> names;
  for (const auto& [name, value] : text_options(any)) names.push_back(name);
  for (const auto& [name, value] : flag_options(any)) names.push_back(name);
  return names;
}

void take_field(JobRequest& request, const std::string& name, const Json& value) {
  const std::map<std::string, pb::InputKind> inputs = {
      {"dataset", pb::INPUT_DATASET}, {"shared", pb::INPUT_SHARED}, {"local", pb::INPUT_LOCAL}};
  if (const auto flags = flag_options(request); flags.contains(name)) {
    if (!value.is_boolean()) fail(Fault::kUsage, "'{}' must be true or false", name);
    *flags.at(name) = value;
    return;
  }
  auto texts = text_options(request);
  texts["table"] = &request.table;
  if (inputs.contains(name)) {
    if (request.input_kind != pb::INPUT_UPLOAD)
      fail(Fault::kUsage, "give only one of dataset, shared and local");
    request.input_kind = inputs.at(name);
    texts[name] = &request.inputs.emplace_back();
  }
  if (!texts.contains(name)) fail(Fault::kUsage, "'{}' is not a field of a job; see docs/http.md", name);
  if (!value.is_string() && !value.is_number()) fail(Fault::kUsage, "'{}' must be a string", name);
  *texts.at(name) = value.is_string() ? value.get<std::string>() : value.dump();
}

void answer_accepted(const ApiCall& call, uint64_t job) {
  call.connection.respond({.status = 202, .fields = {{"Location", "/v1/jobs/" + job_name(job)}}},
                          to_text({{"job", job_name(job)}}, -1));
}

void submit(const ApiCall& call) {
  std::string text;
  call.connection.read_body(kMaxJsonBytes, [&](std::string_view piece) { text += piece; });
  const auto refuse_nesting = [](int depth, Json::parse_event_t /*event*/, Json& /*value*/) {
    if (depth > 1) fail(Fault::kUsage, "a job's fields are not nested");
    return true;
  };
  const Json body = Json::parse(text, refuse_nesting, false);
  if (!body.is_object()) fail(Fault::kUsage, "the body must be a JSON object; see docs/http.md");
  JobRequest request;
  for (const auto& [name, value] : body.items()) take_field(request, name, value);
  if (request.input_kind == pb::INPUT_UPLOAD) {
    fail(Fault::kUsage, "give one of dataset, shared and local, or PUT the keys to /v1/tables/NAME");
  }
  answer_accepted(call, submit_job(call.client, request.to_spec()));
}

// The body goes to disk first, so that one that breaks off starts no job.
void submit_body(const ApiCall& call) {
  JobRequest request{.table = call.names[0]};
  for (const auto& [name, value] : text_options(request))
    *value = call.target.text(std::string(name)).value_or(*value);
  for (const auto& [name, value] : flag_options(request)) *value = call.target.flag(std::string(name));
  pb::JobSpec spec = request.to_spec();
  if (const auto version = expected_version(call)) spec.set_if_version(*version);

  const Gateway::Slot turn = call.gateway.take_turn();
  const File spool = File::temporary(call.gateway.scratch());
  uint64_t bytes = 0;
  call.connection.read_body(kMaxUploadBytes, [&](std::string_view piece) {
    spool.write_at(bytes, piece);
    bytes += piece.size();
  });
  const auto pieces = [&, taken = false]() mutable -> std::optional<InputPiece> {
    if (std::exchange(taken, true)) return std::nullopt;
    return InputPiece{File(::fcntl(spool.descriptor(), F_DUPFD_CLOEXEC, 0), "the request's body")};
  };
  Upload upload(call.client, spec);
  if (upload.is_repeat()) return answer_accepted(call, upload.job());
  upload.store(pieces, {call.gateway.scratch(), bytes, kUploadThreads, kMaxWindowBytes});
  answer_accepted(call, upload.submit());
}

void list(const ApiCall& call) { call.answer(jobs_json(call.client, list_jobs(call.client))); }

void status(const ApiCall& call) {
  const uint64_t wait_ms = std::min(parse_duration_ms(call.target.text("wait").value_or("0")), kMaxWaitMs);
  const Gateway::Slot stay = wait_ms > 0 ? call.gateway.take_long_stay() : nullptr;
  call.answer(job_json(call.client,
                       fetch_job(call.client, parse_job_id(call.names[0]), static_cast<uint32_t>(wait_ms))));
}

void report(const ApiCall& call) {
  call.answer(report_json(call.client, fetch_report(call.client, parse_job_id(call.names[0]))));
}

void cancel(const ApiCall& call) {
  const pb::JobView job = cancel_job(call.client, parse_job_id(call.names[0]));
  if (job.record().state() == pb::JOB_COMMITTED) throw HttpError(409, "the job has already committed");
  call.answer(job_json(call.client, job));
}

}  // namespace

std::vector<Route> job_routes() {
  return {{"POST", "/v1/jobs", submit},
          {"PUT", "/v1/tables/*", submit_body, option_names()},
          {"GET", "/v1/jobs", list},
          {"GET", "/v1/jobs/*", status, {"wait"}},
          {"GET", "/v1/jobs/*/report", report},
          {"POST", "/v1/jobs/*/cancel", cancel}};
}

}  // namespace prefixsort
