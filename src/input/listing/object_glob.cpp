#include "input/listing/object_glob.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.h"
#include "input/listing/glob.h"

namespace prefixsort {
namespace {

void visit_matches(const S3Page& page, const S3Url& folder, GlobSteps steps, const Roots& roots,
                   const ObjectVisitor& visit) {
  for (const S3Object& object : page.objects) {
    // A key that ends in a slash only marks a folder.
    if (object.url.key.ends_with('/') || !path_matches(steps, object.url.key.substr(folder.key.size())))
      continue;
    roots.check(object.url);
    visit(object);
  }
}

// An object can be moved past two requests, but not past one. So this lists all levels at once, in the fewest
// pages. If it meets a large folder that cannot match, it begins again with one level at a time.
uint64_t walk(S3Url folder, GlobSteps steps, const Roots& roots, const ObjectVisitor& visit, bool is_top) {
  for (; steps.size() > 1 && !has_wildcard(steps[0]); steps = steps.subspan(1)) folder.key += steps[0] + "/";
  roots.check(folder);
  if (!has_wildcard(steps[0])) {
    if (const std::optional<S3Object> object = find_object(folder + steps[0])) visit(*object);
    return 1;
  }
  const std::string stem = steps[0].substr(0, steps[0].find_first_of(kWildcards));
  uint64_t looks = 0;
  uint64_t matches = 0;
  const auto take = [&](const S3Page& page) {
    looks += page.is_steady ? 1 : 2;
    visit_matches(page, folder, steps, roots, [&](const S3Object& object) {
      ++matches;
      visit(object);
    });
  };
  if (is_top && steps.size() > 1 && steps[0] != "**") {
    constexpr uint64_t kMostWasted = 2000;
    // Deleted objects of a versioned bucket fill pages, but are not shown.
    constexpr size_t kLeastPerPage = 100;
    uint64_t listed = 0;
    bool is_whole = false;
    list_objects(folder + stem, {}, [&](const S3Page& page) {
      take(page);
      listed += std::max(page.objects.size(), kLeastPerPage);
      is_whole = page.is_last;
      return listed < (2 * matches) + kMostWasted;
    });
    if (is_whole) return looks;
  }
  list_objects(folder + stem, {.recursive = steps[0] == "**"}, [&](const S3Page& page) {
    take(page);
    for (const S3Url& inner : page.folders) {
      const std::string name = inner.key.substr(folder.key.size(), inner.key.size() - folder.key.size() - 1);
      if (steps.size() > 1 && step_matches(steps[0], name.c_str()))
        looks += walk(inner, steps.subspan(1), roots, visit, false);
    }
    return true;
  });
  return looks;
}

// Takes the keys that it finds out of `keys`, which are in one folder.
void find_by_listing(const S3Url& folder, std::set<std::string>& keys, const ObjectVisitor& visit) {
  const std::string& first = *keys.begin();
  // A key may be cut only between two characters.
  size_t cut = first.size() - 1;
  while (cut > 0 && (static_cast<uint8_t>(first[cut]) & 0xc0U) == 0x80) --cut;
  list_objects(folder, {.recursive = false, .start_after = first.substr(0, cut)}, [&](const S3Page& page) {
    for (const S3Object& object : page.objects) {
      if (keys.erase(object.url.key) > 0) visit(object);
    }
    return !keys.empty() && (page.objects.empty() || page.objects.back().url.key < *keys.rbegin());
  });
}

}  // namespace

uint64_t for_each_object(const std::string& pattern, const Roots& roots, const ObjectVisitor& visit) {
  const S3Url url = S3Url::parse(pattern);
  if (url.key.empty() || url.key.ends_with('/'))
    fail(Fault::kBadInput, "{} is a folder; to read its objects, give the pattern '{}*'", pattern,
         url.text());
  // Unlike in a path, a step may be empty: "a//b" and "a/b" are different keys.
  std::vector<std::string> steps;
  for (const auto step : std::views::split(url.key, '/')) steps.emplace_back(step.begin(), step.end());
  return walk({url.bucket}, tidy_pattern(std::move(steps)), roots, visit, true);
}

std::string for_each_named_object(const std::vector<std::string>& urls, const Roots& roots,
                                  const ObjectVisitor& visit) {
  // A listing gives a thousand objects for one request.
  constexpr size_t kFewestToList = 16;
  std::map<std::string, std::set<std::string>> folders;
  for (const std::string& text : urls) {
    const S3Url url = S3Url::parse(text);
    roots.check(url);
    if (url.key.empty() || url.key.ends_with('/')) return text;
    folders[text.substr(0, text.rfind('/') + 1)].insert(url.key);
  }
  for (auto& [name, keys] : folders) {
    const S3Url folder = S3Url::parse(name);
    if (keys.size() >= kFewestToList) find_by_listing(folder, keys, visit);
    for (const std::string& key : keys) {
      const S3Url url{folder.bucket, key};
      const std::optional<S3Object> object = find_object(url);
      if (!object) return url.text();
      visit(*object);
    }
  }
  return {};
}

}  // namespace prefixsort
