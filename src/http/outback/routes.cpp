#include "base/ascii.h"
#include "client/reading/table_set.h"
#include "http/append_routes.h"
#include "http/http_error.h"
#include "http/outback/answer.h"
#include "http/outback/captures.h"
#include "http/outback/deleting.h"
#include "http/outback/replacing.h"

namespace prefixsort {
namespace {

void answer_count(const ApiCall& call, std::string_view verb, uint64_t count) {
  call.connection.respond({.content_type = "text/plain"}, fmt::format("{} {} records\n", verb, count));
}

void query(const ApiCall& call) {
  // Health checks ask for the collection alone.
  if (call.connection.request().target.find('?') == std::string::npos) {
    const TableSet tables(call.client, call.names[0],
                          {.bounds = {"", ""}, .permit = std::bind_front(&ApiCall::permit, &call)});
    return answer_count(call, "About", tables.summary().totals().keys());
  }
  serve_read(call, ReadKind::kLookup,
             std::bind_front(call.target.text("q") ? answer_xml_query : answer_plain_query, std::cref(call)));
}

// `skipped` tells of the first line that was left out. Those that are too long never come here.
LineBatches to_stored_captures(bool skips_bad_lines, LineBatches posted, std::string& skipped) {
  return [=, &skipped, posted = std::move(posted), lines = std::string(), at = size_t{0},
          has_stored = false]() mutable {
    std::string stored;
    while (stored.size() < kMostSmallPostBytes) {
      if (at == lines.size()) std::tie(lines, at) = std::pair(posted(), 0);
      if (lines.empty()) break;
      const size_t begin = std::exchange(at, lines.find('\n', at) + 1);
      const auto line = find_capture(std::string_view(lines).substr(begin, at - 1 - begin));
      try {
        if (line) stored += to_stored_capture(*line) + '\n';
      } catch (const Error& error) {
        if (error.fault() != Fault::kBadInput || !skips_bad_lines) throw;
        check_hides_no_capture(*line);
        if (skipped.empty()) skipped = error.what();
      }
    }
    has_stored |= !stored.empty();
    if (!skipped.empty() && !has_stored) {
      fail(Fault::kUsage,
           "the body has no capture. Lines must end with LF, so give curl --data-binary, not -d: {}",
           skipped);
    }
    return stored;
  };
}

void post(const ApiCall& call) {
  const bool skips_bad_lines = call.target.text("badLines") == "skip";
  const bool replaces = call.grant.includes(Right::kWrite);
  Replacer replacer(call);
  std::string skipped;
  const auto skip_long_line = [&](std::string_view start) {
    check_can_skip(start);
    if (skipped.empty()) skipped = "nothing was done, since a line is longer than 1 MiB";
  };
  const auto convert = [&](LineBatches posted) -> LineBatches {
    return [&, stored = to_stored_captures(skips_bad_lines, std::move(posted), skipped)] {
      std::string lines = stored();
      if (replaces) replacer.note(lines);
      return lines;
    };
  };
  const AppendRequest request{
      .table = call.names[0], .unique = true, .check_first = [&] { call.check_is_awaited(); }};
  const Appended appended =
      append_body(call, request, convert, skips_bad_lines ? std::function(skip_long_line) : nullptr);
  if (replaces) replacer.remove_replaced();
  answer_count(call, "Added", appended.lines);
}

void remove(const ApiCall& call) { answer_count(call, "Deleted", delete_captures(call)); }

void refuse(const ApiCall& /*call*/) {
  throw HttpError(501, "of OutbackCDX's routes, only queries, posts and /delete are supported");
}

}  // namespace

std::vector<Route> outback_routes() {
  return {{"GET", "/outback/*", query,
           split("url method requestBody matchType from to limit fastLatest sort closest filter collapse "
                 "collapseToFirst fl output q count start_page",
                 ' '),
           Right::kRead, true},
          {"POST", "/outback/*", post, {"badLines"}, Right::kAppend},
          {"POST", "/outback/*/delete", remove, {"recanonicalize"}},
          {"GET", "/outback/*/*", refuse}};
}

}  // namespace prefixsort
