#include "http/preconditions.h"

#include "client/versions.h"
#include "http/http_error.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

// The tag is empty if there is no table.
bool lists(const RequestHead& request, const std::string& field, const std::string& tag, bool weak_will_do) {
  const std::vector<std::string> items = request.items(field);
  for (const std::string& item : items) {
    // A tag without its quotes would match nothing, and so pass every If-None-Match.
    if (item != "*" && !item.starts_with('"') && !item.starts_with("w/\"") && !item.ends_with('"'))
      throw HttpError(400, fmt::format("{} takes * or a table's ETag, with its quotes", field));
  }
  return !tag.empty() && std::ranges::any_of(items, [&](const std::string& item) {
    return item == "*" || item == tag || (weak_will_do && item == "w/" + tag);
  });
}

[[noreturn]] void refuse(std::string_view header, const std::string& tag) {
  throw HttpError(412, fmt::format("{} does not hold: {}", header,
                                   tag.empty() ? "there is no such table" : "the table's ETag is " + tag));
}

// False if If-None-Match fails.
bool passes(const RequestHead& request, const std::string& tag) {
  if (request.field("if-match") && !lists(request, "if-match", tag, false)) refuse("If-Match", tag);
  return !lists(request, "if-none-match", tag, true);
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
  const std::string hiding = version.takedowns() == 0 ? "" : fmt::format("-{:x}", version.takedowns());
  return fmt::format("\"{}-{}{}\"", version.version(), job_name(version.job()), hiding);
}

bool is_conditional(const RequestHead& request) {
  return request.field("if-match") || request.field("if-none-match");
}

bool is_not_modified(const RequestHead& request, const pb::TableSummary& version) {
  return !passes(request, entity_tag(version));
}

std::optional<uint64_t> expected_version(const ApiCall& call) {
  const RequestHead& request = call.connection.request();
  const std::optional<uint64_t> asked = call.target.number("if_version");
  if (!is_conditional(request)) return asked;
  if (asked) fail(Fault::kUsage, "give if_version or an If- header, not both");
  const std::optional<pb::TableSummary> current = fetch_current(call);
  const std::string tag = current ? entity_tag(*current) : "";
  if (!passes(request, tag)) refuse("If-None-Match", tag);
  return current ? current->version() : 0;
}

}  // namespace prefixsort
