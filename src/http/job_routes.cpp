#include <fmt/ranges.h>

#include "backup/commands.h"
#include "base/clock.h"
#include "base/duration.h"
#include "client/explain/explanation.h"
#include "client/job_json.h"
#include "client/job_spec.h"
#include "client/jobs.h"
#include "client/upload.h"
#include "http/http_error.h"
#include "http/preconditions.h"
#include "http/read_response.h"
#include "http/streamed_body.h"
#include "input/roots.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr uint64_t kMaxJsonBytes = 16 << 10;
constexpr uint64_t kLeastRunMemoryBytes = 16 << 20;  // of which a request's few keys touch little
constexpr uint64_t kMaxWaitMs = 60'000;
constexpr int64_t kWaitStepMs = 1'000;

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
          {"allow_empty", &request.allow_empty},
          {"discard_appended", &request.discard_appended},
          {"keep_removed", &request.keep_removed},
          {"undo_removals", &request.undo_removals},
          {"from_scratch", &request.from_scratch}};
}

std::vector<std::string_view> option_names() {
  JobRequest any;
  std::vector<std::string_view> names = {"remove", "remove_prefix"};
  for (const auto& [name, value] : text_options(any)) names.push_back(name);
  for (const auto& [name, value] : flag_options(any)) names.push_back(name);
  return names;
}

// A job as a request gives it. Keys and prefixes to remove are part of the request, and so are few.
struct HttpJob {
  JobRequest request;
  std::vector<std::string> removed_keys;
  std::vector<std::string> removed_prefixes;
};

std::string to_option(const std::string& name, const Json& value) {
  if (!value.is_string() && !value.is_number()) fail(Fault::kUsage, "'{}' must be a string", name);
  return value.is_string() ? value.get<std::string>() : value.dump();
}

// An empty guard would pass for none.
void set_option(std::string_view name, const std::string& text, std::string& value) {
  if (text.empty()) fail(Fault::kUsage, "'{}' is empty; give it a value, or leave it out", name);
  value = text;
}

void take_field(HttpJob& job, const std::string& name, const Json& value) {
  const std::map<std::string, pb::InputKind> inputs = {
      {"dataset", pb::INPUT_DATASET}, {"shared", pb::INPUT_SHARED}, {"local", pb::INPUT_LOCAL}};
  JobRequest& request = job.request;
  auto flags = flag_options(request);
  flags["merge"] = &request.merge;
  auto texts = text_options(request);
  texts["table"] = &request.table;
  std::map<std::string, std::vector<std::string>*> lists = {{"remove", &job.removed_keys},
                                                            {"remove_prefix", &job.removed_prefixes}};
  if (inputs.contains(name)) {
    if (request.input_kind != pb::INPUT_UPLOAD)
      fail(Fault::kUsage, "give only one of dataset, shared and local");
    request.input_kind = inputs.at(name);
    lists[name] = &request.inputs;
  }
  if (flags.contains(name)) {
    if (!value.is_boolean()) fail(Fault::kUsage, "'{}' must be true or false", name);
    *flags.at(name) = value;
  } else if (texts.contains(name)) {
    set_option(name, to_option(name, value), *texts.at(name));
  } else if (lists.contains(name)) {
    for (const Json& item : value.is_array() ? value : Json::array({value}))
      lists.at(name)->push_back(to_option(name, item));
  } else {
    fail(Fault::kUsage, "'{}' is not a field of a job; see docs/http.md", name);
  }
}

// Stores the removals and the body, if there are any, and returns the job.
uint64_t start_job(const ApiCall& call, const HttpJob& job, const pb::JobSpec& spec,
                   InputPieces body = nullptr, uint64_t body_bytes = 0,
                   std::optional<uint64_t> ticket = std::nullopt) {
  if (!body && job.removed_keys.empty() && job.removed_prefixes.empty()) return submit_job(call.client, spec);
  const Gateway::Threads threads = call.gateway.take_upload_threads();
  const UploadOptions options{.scratch = call.gateway.scratch(),
                              .expected_bytes = body_bytes,
                              .threads = threads.count,
                              .reading = {.max_window_bytes = kMaxBodyWindowBytes},
                              .runs_on_node = true,
                              .ticket = ticket};
  std::string keys;
  for (const std::string& key : job.removed_keys) {
    if (key.find('\n') != std::string::npos) fail(Fault::kUsage, "remove: a key cannot hold a line end");
    keys += key + '\n';
  }
  const RemovalLists removals(open_text(keys, "the keys to remove"), job.removed_prefixes,
                              {options.scratch, options.reading, kLeastRunMemoryBytes});
  Upload upload(call.client, spec, &removals, options);
  if (body) upload.store(std::move(body), options);
  return upload.submit();
}

void answer_accepted(const ApiCall& call, uint64_t job) {
  call.connection.respond({.status = 202, .fields = {{"Location", "/v1/jobs/" + job_name(job)}}},
                          to_text({{"job", job_name(job)}}, -1));
}

// A job can copy whatever the nodes may read into a table, such as other tables' input, exports and backups.
void permit_input(const ApiCall& call, pb::InputKind kind) {
  if (call.grant.right == Right::kAll || kind == pb::INPUT_UPLOAD) return;
  if (!call.grant.tables.empty())
    throw HttpError(
        403, "only a token for all tables may name files or a dataset; PUT the keys to /v1/tables/NAME");
  if (kind == pb::INPUT_DATASET) return;
  const ClusterFile cluster = call.client.cluster();
  const Roots roots(cluster.input_roots);
  if (roots.contains(cluster.path) || roots.contains(cluster.secrets) ||
      roots.contains(call.gateway.scratch()))
    throw HttpError(403,
                    "the cluster's secrets lie under an input root, so only its own token may name files");
}

pb::JobView permitted(const ApiCall& call, pb::JobView job) {
  call.permit(job.record().has_spec() ? job.record().spec().table() : job.record().loading_for());
  return job;
}

void submit(const ApiCall& call) {
  const Json body = parse_fields(call.read_text(kMaxJsonBytes));
  HttpJob job;
  for (const auto& [name, value] : body.items()) take_field(job, name, value);
  const bool removes = !job.removed_keys.empty() || !job.removed_prefixes.empty();
  if (job.request.input_kind == pb::INPUT_UPLOAD && !(job.request.merge && removes))
    fail(Fault::kUsage, "give one of dataset, shared and local, or PUT the keys to /v1/tables/NAME");
  call.permit(job.request.table);
  permit_input(call, job.request.input_kind);
  const Gateway::Slot turn = removes ? call.gateway.take_turn() : nullptr;
  answer_accepted(call, start_job(call, job, job.request.to_spec()));
}

pb::JobSpec spec_of_query(const ApiCall& call, JobRequest request) {
  for (const auto& [name, value] : text_options(request)) {
    if (const auto text = call.target.text(std::string(name))) set_option(name, *text, *value);
  }
  for (const auto& [name, value] : flag_options(request)) *value = call.target.flag(std::string(name));
  pb::JobSpec spec = request.to_spec();
  if (is_conditional(call.connection.request())) {
    *spec.mutable_conditions() = conditions_of_change(call);
    // A retry's conditions were meant for the table as the first try found it.
    if (spec.request_id().empty()) check_in_advance(call, spec.conditions());
  }
  return spec;
}

void submit_body(const ApiCall& call, bool merge) {
  const pb::JobSpec spec = spec_of_query(call, {.table = call.names[0], .merge = merge});
  // It becomes a job only after its first MiB.
  const std::optional<uint64_t> ticket = merge ? std::optional(call.await_leader()) : std::nullopt;
  const Gateway::Slot turn = call.gateway.take_turn();
  HttpJob job;
  job.removed_keys = call.target.texts("remove");
  job.removed_prefixes = call.target.texts("remove_prefix");
  uint64_t started = 0;
  stream_body(call.connection, kMaxUploadBytes, [&](InputPieces body, uint64_t bytes) {
    started = start_job(call, job, spec, std::move(body), bytes, ticket);
  });
  answer_accepted(call, started);
}

void replace(const ApiCall& call) { submit_body(call, false); }
void merge(const ApiCall& call) { submit_body(call, true); }

std::string place_of(const ApiCall& call) {
  const std::string place = call.target.text("place").value_or("");
  if ((!is_s3_url(place) && !place.starts_with('/')) || place.find('\0') != std::string::npos)
    fail(Fault::kUsage, "'place' must be an absolute path, or start with s3://");
  return place;
}

void restore(const ApiCall& call) {
  call.refuse_fields();
  const pb::JobSpec spec = spec_of_query(
      call, {.table = call.names[0], .input_kind = pb::INPUT_BACKUP, .inputs = {place_of(call)}});
  const RestoreOptions options{call.target.number("version").value_or(0),
                               call.target.number("backup").value_or(0),
                               std::bind_front(&ApiCall::permit, &call)};
  const Gateway::Slot turn = call.gateway.take_turn();
  answer_accepted(call, submit_job(call.client, prepare_restore(call.client, spec, options)));
}

void backup(const ApiCall& call) {
  call.refuse_fields();
  if (call.target.number("keep") == 0) fail(Fault::kUsage, "'keep' must be at least 1");
  const auto watch_client = [&](uint64_t, uint64_t) {
    if (call.connection.has_client_left()) throw ClientGone("the client has left");
  };
  const BackupOptions options{call.names[0],
                              place_of(call),
                              call.target.number("keep").value_or(0),
                              call.target.flag("from_scratch"),
                              call.target.flag("verify"),
                              watch_client,
                              call.target.flag("quick")};
  const Gateway::Slot turn = call.gateway.take_turn();
  const BackedUp made = back_up(call.client, options);
  Json answer = backup_json(made.backup);
  answer["warning"] = fmt::to_string(fmt::join(made.warnings(), "; "));
  answer["unread_bytes"] = made.unread_bytes;
  call.answer(answer);
}

void backups(const ApiCall& call) {
  const Gateway::Slot stay = call.gateway.take_polling_place();
  const BackupList found = list_backups(call.client, place_of(call));
  if (!found.index.backups().empty()) call.permit(found.index.table());
  call.answer(backups_json(found));
}

void list(const ApiCall& call) {
  serve_listing(call, [&] { return jobs_json(call.client, list_jobs(call.client)); });
}

void status(const ApiCall& call) {
  const uint64_t wait_ms = std::min(parse_duration_ms(call.target.text("wait").value_or("0")), kMaxWaitMs);
  const uint64_t id = parse_job_id(call.names[0]);
  const Gateway::Slot place = wait_ms > 0 ? call.gateway.take_polling_place() : nullptr;
  // In steps, so that a client that has hung up keeps no place, here or at the leader.
  for (const int64_t end_ms = steady_ms() + static_cast<int64_t>(wait_ms);;) {
    const int64_t step_ms = std::clamp<int64_t>(end_ms - steady_ms(), 0, kWaitStepMs);
    const pb::JobView job = permitted(call, fetch_job(call.client, id, static_cast<uint32_t>(step_ms)));
    if (has_ended(job) || steady_ms() >= end_ms || call.connection.has_client_left())
      return call.answer(job_json(call.client, job));
  }
}

void report(const ApiCall& call) {
  const pb::JobView job = permitted(call, fetch_report(call.client, parse_job_id(call.names[0])));
  serve_listing(call, [&] { return report_json(call.client, job); });
}

void explain(const ApiCall& call) {
  const uint64_t link_mbit = call.target.number("link_mbit").value_or(0);
  const pb::JobView job = permitted(call, fetch_report(call.client, parse_job_id(call.names[0])));
  serve_listing(call, [&] { return explain_job(call.client, job, link_mbit); });
}

void cancel(const ApiCall& call) {
  call.refuse_fields();
  if (!call.grant.tables.empty()) permitted(call, fetch_job(call.client, parse_job_id(call.names[0]), 0));
  const pb::JobView job = cancel_job(call.client, parse_job_id(call.names[0]));
  if (job.record().state() == pb::JOB_COMMITTED) throw HttpError(409, "the job has already committed");
  call.answer(job_json(call.client, job));
}

}  // namespace

std::vector<Route> job_routes() {
  return {{.method = "POST", .path = "/v1/jobs", .serve = submit, .permits_itself = true},
          {"PUT", "/v1/tables/*", replace, option_names()},
          {"POST", "/v1/tables/*/merge", merge, option_names()},
          {"POST",
           "/v1/tables/*/restore",
           restore,
           {"place", "version", "backup", "patience", "priority", "max_shrink", "if_version", "keep",
            "request_id", "allow_empty", "discard_appended", "from_scratch"}},
          {"POST", "/v1/tables/*/backup", backup, {"place", "keep", "from_scratch", "verify", "quick"}},
          {"GET", "/v1/backups", backups, {"place"}, Right::kWrite, true},
          {"GET", "/v1/jobs", list},
          {.method = "GET",
           .path = "/v1/jobs/*",
           .serve = status,
           .parameters = {"wait"},
           .permits_itself = true},
          {.method = "GET", .path = "/v1/jobs/*/report", .serve = report, .permits_itself = true},
          {.method = "GET",
           .path = "/v1/jobs/*/explain",
           .serve = explain,
           .parameters = {"link_mbit"},
           .permits_itself = true},
          {.method = "POST", .path = "/v1/jobs/*/cancel", .serve = cancel, .permits_itself = true}};
}

}  // namespace prefixsort
