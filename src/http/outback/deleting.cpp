#include "http/outback/deleting.h"

#include <map>

#include "base/ascii.h"
#include "client/append.h"
#include "http/http_error.h"
#include "http/outback/answer.h"
#include "http/outback/captures.h"
#include "http/outback/stored_lines.h"
#include "protocol/names.h"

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
  if (const auto record = record_of(posted)) return record == record_of(stored);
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

// A submitted line may have another key or time than a post would get. And with spaces in its values, only
// its whole text tells what it names.
bool names(const CdxLine& posted, const CdxLine& stored) {
  return stored.text() == posted.text() ||
         (stored.is_understood() && (as_answered(stored) == posted.text() ||
                                     (posted.is_understood() && is_same_capture(posted, stored))));
}

// Of an understood line. It is the same for those that `is_same_capture` takes for one.
std::string capture_of(const CdxLine& line) {
  if (auto record = record_of(line)) return std::move(*record);
  const std::string text = as_answered(line);
  return text.substr(text.find(' ', text.find(' ') + 1));
}

// The stored lines that a body names. The body must outlive it.
class NamedCaptures {
 public:
  NamedCaptures(const ApiCall& call, std::string_view body) : call_(call) {
    for (const std::string_view line : split(body, '\n'))
      if (const auto posted = find_capture(line)) add(CdxLine(*posted));
  }

  std::set<std::string> find() const {
    std::vector<std::string> starts;
    starts.reserve(posted_.size());
    for (const auto& [start, lines] : posted_) starts.push_back(start);
    std::set<std::string> found;
    std::set<std::string_view> bad = not_postable_;
    size_t found_bytes = 0;
    const std::function<void()> check = call_.watch_client();
    visit_stored(call_, starts, [&](const std::string& start, std::string_view text) {
      const CdxLine stored(trimmed(text, "\r"));
      check();
      for (const std::string_view line : may_name(posted_.at(start), stored)) {
        if (const CdxLine posted(line); !is_bare(posted) && !names(posted, stored)) continue;
        bad.erase(line);
        if (found.emplace(text).second) found_bytes += text.size();
        if (found_bytes > 2 * kMostSmallPostBytes)
          throw HttpError(413,
                          "nothing was done: one request may delete 2 MiB of lines; use `merge --remove`");
      }
    });
    if (!bad.empty()) to_stored_capture(*bad.begin());  // throws, and says why
    return found;
  }

 private:
  // The posted lines of one start, which may be thousands, by hashes of what a stored line must have.
  using Lines = std::set<std::pair<size_t, std::string_view>>;
  static size_t hash(std::string_view text) { return std::hash<std::string_view>()(text); }

  static std::vector<std::string_view> may_name(const Lines& posted, const CdxLine& stored) {
    std::vector<size_t> hashes = {hash(""), hash(stored.text())};
    if (stored.is_understood())
      hashes.insert(hashes.end(), {hash(as_answered(stored)), hash(capture_of(stored))});
    std::vector<std::string_view> lines;
    for (const size_t wanted : hashes)
      for (auto at = posted.lower_bound({wanted, ""}); at != posted.end() && at->first == wanted; ++at)
        lines.push_back(at->second);
    return lines;
  }

  void add_to(Lines& lines, const CdxLine& posted) const {
    lines.emplace(hash(is_bare(posted) ? "" : posted.text()), posted.text());
    if (posted.is_understood()) lines.emplace(hash(capture_of(posted)), posted.text());
  }

  bool has_start(const CdxLine& posted) const { return keeps_keys_ && is_digits(posted.timestamp()); }
  bool is_bare(const CdxLine& posted) const {
    return has_start(posted) && trimmed(posted.text()).size() < start_of(posted).size();
  }

  void add(const CdxLine& posted) {
    add_to(posted_[start_of(posted)], posted);
    if (is_bare(posted) || (has_start(posted) && posted.is_understood())) return;
    try {
      add_to(posted_[start_of(CdxLine(to_stored_capture(posted.text())))], posted);
    } catch (const Error&) {
      not_postable_.insert(posted.text());
    }
  }

  const ApiCall& call_;
  bool keeps_keys_ = call_.target.text("recanonicalize") == "0";
  std::map<std::string, Lines> posted_;      // by the starts of the lines that they may name
  std::set<std::string_view> not_postable_;  // each must name a stored line
};

}  // namespace

uint64_t delete_captures(const ApiCall& call) {
  check_name("table", call.names[0]);
  Gateway::Slot turn = call.gateway.take_turn();
  std::string body = call.read_text(kMostSmallPostBytes);
  // A bad body, or one with nothing to do, needs no job.
  const bool is_behind_job = has_open_job(call);
  if (NamedCaptures(call, body).find().empty() && !is_behind_job) return 0;
  const ParkedText parked(call, std::move(body));
  turn = Gateway::only_place_of(turn);
  return remove_in_turn(call, Remover::kDelete, [&] {
    const std::string text = parked.read();
    return NamedCaptures(call, text).find();
  });
}

}  // namespace prefixsort
