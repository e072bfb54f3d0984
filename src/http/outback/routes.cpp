#include <set>

#include "client/job_spec.h"
#include "client/jobs.h"
#include "client/reading/table_read.h"
#include "client/reading/table_set.h"
#include "http/append_routes.h"
#include "http/ascii.h"
#include "http/http_error.h"
#include "http/outback/answer.h"
#include "http/outback/captures.h"
#include "http/streamed_body.h"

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

LineBatches to_stored_captures(bool skips_bad_lines, LineBatches posted) {
  return [=, posted = std::move(posted), lines = std::string(), at = size_t{0}]() mutable {
    std::string stored;
    while (stored.size() < kMostSmallPostBytes) {
      if (at == lines.size()) std::tie(lines, at) = std::pair(posted(), 0);
      if (lines.empty()) break;
      const size_t begin = std::exchange(at, lines.find('\n', at) + 1);
      try {
        if (const auto line = to_stored_capture(std::string_view(lines).substr(begin, at - 1 - begin)))
          stored += *line + '\n';
      } catch (const Error& error) {
        if (error.fault() != Fault::kBadInput || !skips_bad_lines) throw;
      }
    }
    return stored;
  };
}

void post(const ApiCall& call) {
  const auto convert = std::bind_front(to_stored_captures, call.target.text("badLines") == "skip");
  answer_count(call, "Added", append_body(call, {.table = call.names[0], .unique = true}, convert).lines);
}

// Adds the stored lines with this one's key and time, and with its file and offset if it has any.
// Those that are taken down must go too, or a lift would bring them back.
void find_captures(const ApiCall& call, const CdxLine& wanted, std::string& found) {
  std::string lines;
  TableRead(call.client, call.names[0],
            {.prefix = fmt::format("{} {} ", wanted.urlkey(), wanted.timestamp()), .as_stored = true})
      .write_lines([&](std::string_view more) {
        if (lines.append(more).size() + found.size() > 2 * kMostSmallPostBytes)
          throw HttpError(413,
                          "nothing was done: one request may delete 2 MiB of lines; use `merge --remove`");
      });
  for (const std::string_view text : split(lines, '\n')) {
    const auto agrees = [&, line = CdxLine(text)](const char* name) {
      return !wanted.field(name) || wanted.field(name) == line.certain_field(name);
    };
    if (!text.empty() && agrees("filename") && agrees("offset")) found.append(text) += '\n';
  }
}

void remove(const ApiCall& call) {
  constexpr uint64_t kSortBytes = 16 << 20;
  const pb::JobSpec spec =
      JobRequest{.table = call.names[0], .patience = "1m", .allow_empty = true, .merge = true}.to_spec();
  const Gateway::Slot turn = call.gateway.take_turn();
  const std::string body = call.read_text(kMostSmallPostBytes);
  const bool has_keys = call.target.text("recanonicalize") == "0";
  std::string found;
  uint64_t count = 0;
  for (const std::string_view posted : split(body, '\n')) {
    const auto line = has_keys ? std::string(trimmed(posted, "\r")) : to_stored_capture(posted);
    if (!line || CdxLine(*line).urlkey().empty()) continue;
    find_captures(call, CdxLine(*line), found);
    ++count;
  }
  if (!found.empty()) {
    const UploadOptions options{.scratch = call.gateway.scratch(), .runs_on_node = true};
    const RemovalLists removals(open_text(found, "the lines to delete"), {},
                                {options.scratch, {}, kSortBytes});
    await_commit(call.client, Upload(call.client, spec, &removals, options).submit());
  }
  answer_count(call, "Deleted", count);
}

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
