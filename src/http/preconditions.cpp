#include "http/preconditions.h"

#include "client/versions.h"
#include "http/http_error.h"
#include "protocol/conditions.h"

namespace prefixsort {
namespace {

std::vector<std::string> tags_in(const RequestHead& request, const std::string& field) {
  std::vector<std::string> items = request.items(field);
  for (const std::string& item : items) {
    // A tag without its quotes would match nothing, and so pass every If-None-Match.
    if (item != "*" && !item.starts_with('"') && !item.starts_with("w/\"") && !item.ends_with('"'))
      throw HttpError(400, fmt::format("{} takes * or a table's ETag, with its quotes", field));
  }
  if (items.empty() && request.field(field)) items.emplace_back();  // which no tag matches
  return items;
}

pb::Conditions conditions_of(const RequestHead& request) {
  pb::Conditions conditions;
  for (const std::string& tag : tags_in(request, "if-match")) conditions.add_match(tag);
  for (const std::string& tag : tags_in(request, "if-none-match")) conditions.add_none_match(tag);
  return conditions;
}

std::optional<pb::TableSummary> fetch_current(const ApiCall& call) {
  try {
    const pb::VersionList list = list_versions(call.client, call.names[0]);
    const auto found = std::ranges::find(list.versions(), list.current(), &pb::TableSummary::version);
    return found == list.versions().end() ? std::nullopt : std::optional(*found);
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    return std::nullopt;
  }
}

}  // namespace

std::string entity_tag(const pb::TableSummary& version) {
  return entity_tag(version.version(), version.job(), version.takedowns());
}

bool is_conditional(const RequestHead& request) {
  return request.field("if-match") || request.field("if-none-match");
}

bool is_not_modified(const RequestHead& request, const pb::TableSummary& version) {
  const pb::Conditions conditions = conditions_of(request);
  check_match(conditions, entity_tag(version));
  return fails_none_match(conditions, entity_tag(version));
}

pb::Conditions conditions_of_change(const ApiCall& call) {
  constexpr size_t kMaxBytes = 4 << 10;  // they are kept with the job
  const RequestHead& request = call.connection.request();
  if (is_conditional(request) && call.target.text("if_version"))
    fail(Fault::kUsage, "give if_version or an If- header, not both");
  pb::Conditions conditions = conditions_of(request);
  if (conditions.ByteSizeLong() > kMaxBytes)
    fail(Fault::kUsage, "the If- headers are longer than {} bytes; list fewer tags", kMaxBytes);
  return conditions;
}

void check_in_advance(const ApiCall& call, const pb::Conditions& conditions) {
  const std::optional<pb::TableSummary> current = fetch_current(call);
  check_conditions(conditions, current ? entity_tag(*current) : "");
}

}  // namespace prefixsort
