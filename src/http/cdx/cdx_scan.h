#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>
#include <vector>

#include "base/keyed_hash.h"
#include "cdx/cdx_line.h"

namespace prefixsort {

// What a scan of captures remembers from one line to the next. Each takes lines in the table's order.

// `collapse` and `collapseTime`, as in wayback-cdx-server.
class CdxCollapser {
 public:
  // Of neighbours that agree in the first `bytes` of the field, only the first is kept. Lines that lack it
  // stay.
  void add_field(std::string name, size_t bytes) { fields_.push_back({std::move(name), bytes, {}}); }
  // Of a URL's captures that agree in so many digits, the first and each with a lower status than all before.
  void set_time_digits(size_t digits) { time_digits_ = digits; }

  // How many of the line's copies stay.
  uint64_t kept(const CdxLine& line, uint64_t copies);
  // Whether it would now be in the same state if it had begun at any earlier line.
  bool is_settled() const { return settled_ == fields_.size() + (time_digits_ == 0 ? 0 : 2); }

 private:
  bool keeps(const CdxLine& line);

  struct Field {
    std::string name;
    size_t bytes;
    std::optional<Hash128> last;
  };
  std::vector<Field> fields_;
  size_t time_digits_ = 0;
  std::string last_time_;
  unsigned best_status_ = 0;
  size_t settled_ = 0;  // how many are, of each field's `last` and those two, in that order
};

// Tells the lines that repeat an earlier one with their key and timestamp, in another form.
class RepeatFinder {
 public:
  using Form = std::function<std::string(const CdxLine&)>;
  explicit RepeatFinder(Form usual_form) : usual_form_(std::move(usual_form)) {}

  bool is_repeat(const CdxLine& line);

 private:
  Form usual_form_;
  std::string first_;        // with the last line's key and timestamp
  std::set<Hash128> forms_;  // of such lines, once there are two
};

// The *original* of a digest is its first capture under the last key that has one, so it does not depend on
// where a scan began. This keeps those whose digests were seen last, and never a capture that may not be one.
class RecentOriginals {
 public:
  static constexpr size_t kMostBytes = 1 << 20;
  static constexpr int64_t kMostLines = 16 << 10;

  void add(const CdxLine& line);
  std::optional<std::string_view> find(Hash128 digest) const;
  bool has_dropped() const { return has_dropped_; }
  // A copy that keeps and drops the same digests, but none of their lines.
  RecentOriginals outline() const;

 private:
  struct Original {
    Hash128 digest;
    Hash128 key;
    size_t bytes;
    std::string line;
  };
  void keep(Original original);
  void drop(std::list<Original>::iterator original);

  std::list<Original> originals_;  // the one whose digest was seen longest ago comes first
  std::map<Hash128, std::list<Original>::iterator> by_digest_;
  size_t bytes_ = 0;
  bool keeps_lines_ = true;
  bool has_dropped_ = false;
  // The last key that lost originals before it ended, and a Bloom filter of their digests.
  std::optional<Hash128> busy_key_;
  std::vector<bool> lost_by_busy_key_;
};

// `resolveRevisits`: a revisit takes its type and status from the original of its digest, and every line
// gains `orig.length`, `orig.offset` and `orig.filename`.
class RevisitResolver {
 public:
  void resolve(CdxLine& line);
  // For a line that is not answered.
  void remember(const CdxLine& line);

  // Originals that are not recent are searched for, for many revisits at a time.
  void note_unseen_lines() { has_seen_all_ = false; }
  bool needs_search(const CdxLine& line) const;
  // `read` gives its argument that line and those after it, until it returns false. Then `offer` all before.
  using Visit = std::function<bool(const CdxLine&)>;
  void begin_search(const std::function<void(const Visit&)>& read);
  void offer(const CdxLine& line);

 private:
  RecentOriginals recent_;
  bool has_seen_all_ = true;
  std::map<Hash128, std::string> sought_;  // by digest: the original, or nothing if no line so far is one
  std::vector<Hash128> needed_;            // those digests, in the order of their revisits
  size_t sought_bytes_ = 0;
};

// A place among lines: a line, less some of its copies. It is as good in a later version, which need not have
// that line, unless it is too long to be spelt out.
struct ResumeKey {
  // Throws kUsage.
  static ResumeKey parse(std::string_view text);
  static ResumeKey of(std::string_view line, uint64_t copies);
  // Needs no escapes in a URL.
  std::string text() const;

  // Takes each line from `from` on, once, and returns how many of its copies lie before the place.
  uint64_t pass(std::string_view line, uint64_t count);
  // At the end of the lines. Both throw kUsage if the place cannot be found.
  void check_passed() const;

  std::string from;
  uint64_t copies = 0;
  std::optional<uint64_t> long_line;  // its checksum, if `from` is only its start
};

}  // namespace prefixsort
