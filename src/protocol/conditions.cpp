#include "protocol/conditions.h"

#include <algorithm>

#include "base/error.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

bool lists(const auto& items, const std::string& tag, bool weak_will_do) {
  return !tag.empty() && std::ranges::any_of(items, [&](const std::string& item) {
    return item == "*" || item == tag || (weak_will_do && item == "w/" + tag);
  });
}

[[noreturn]] void refuse(std::string_view header, const std::string& tag) {
  fail(Fault::kConflict, "{} does not hold: {}", header,
       tag.empty() ? "there is no such table" : "the table's ETag is " + tag);
}

}  // namespace

std::string entity_tag(uint64_t version, uint64_t job, uint64_t hiding) {
  return fmt::format("\"{}-{}{}\"", version, job_name(job), hiding == 0 ? "" : fmt::format("-{:x}", hiding));
}

void check_match(const pb::Conditions& conditions, const std::string& tag) {
  if (!conditions.match().empty() && !lists(conditions.match(), tag, false)) refuse("If-Match", tag);
}

bool fails_none_match(const pb::Conditions& conditions, const std::string& tag) {
  return lists(conditions.none_match(), tag, true);
}

void check_conditions(const pb::Conditions& conditions, const std::string& tag) {
  check_match(conditions, tag);
  if (fails_none_match(conditions, tag)) refuse("If-None-Match", tag);
}

void recheck_conditions(pb::Conditions conditions, const std::string& tag) {
  const auto version_in = [](const std::string& one) {
    return one.substr(0, one.find_first_of("-\"", one.find('-') + 1));
  };
  for (std::string& listed : *conditions.mutable_match()) {
    if (version_in(listed) == version_in(tag)) listed = tag;
  }
  check_conditions(conditions, tag);
}

}  // namespace prefixsort
