#include "leader/change_log.h"

namespace prefixsort {
namespace {

std::string_view kind_of(const pb::JobSpec& spec) {
  if (spec.has_append()) return "an append to";
  if (spec.is_delete()) return "a delete from";
  if (spec.input_kind() == pb::INPUT_BACKUP) return "a restore of";
  return spec.merge() ? "a merge into" : "a submit of";
}

// It quotes no key, prefix or reason, since logs are guarded less than takedowns. Empty for a request that is
// only a step towards a change.
std::string describe(const Records& records, const pb::Request& request) {
  const pb::TakedownRequest& takedown = request.takedown();
  const pb::JobSpec& spec = request.submit().spec();
  switch (request.body_case()) {
    case pb::Request::kSubmit:
      if (records.job(request.submit().job()).state() != pb::JOB_QUEUED) return {};
      return fmt::format("started job {}, {} table {}", job_name(request.submit().job()), kind_of(spec),
                         spec.table());
    case pb::Request::kCancelJob:
      return fmt::format("cancelled job {}", job_name(request.cancel_job()));
    case pb::Request::kCommitLoad:
      return fmt::format("loaded dataset {}", request.commit_load().name());
    case pb::Request::kRollback:
      return fmt::format("rolled table {} back", request.rollback().name());
    case pb::Request::kRemove:
      return fmt::format("removed {} {}", request.remove().dataset() ? "dataset" : "table",
                         request.remove().name());
    case pb::Request::kView:
      return request.view().has_create() ? "created view " + request.view().create().name()
                                         : "removed view " + request.view().remove().name();
    case pb::Request::kRecordOutputRoot:
      return "recorded an output root";
    case pb::Request::kTakedown:
      if (takedown.has_lift())
        return fmt::format("lifted takedown {} of {}", takedown.lift(), takedown.table());
      if (!takedown.has_add() || takedown.add().staged_for() != 0) return {};
      return fmt::format("added takedown {} to {}",
                         records.takedowns_by_request().at(takedown.add().request()).record.id(),
                         takedown.table());
    default:
      return {};
  }
}

}  // namespace

std::string token_of(const pb::Request& request) {
  return request.token_name().empty() ? kTokenName : request.token_name();
}

LoggedChange::~LoggedChange() {
  if (context_.records.version() == version_ || std::uncaught_exceptions() > exceptions_) return;
  try {
    if (const std::string change = describe(context_.records, request_); !change.empty())
      context_.host.log("change", "{}: {}", token_of(request_), change);
  } catch (const std::exception& error) {
    context_.host.log("change", "{}: {}", token_of(request_), error.what());
  }
}

}  // namespace prefixsort
