#pragma once

#include <set>

#include "base/file.h"
#include "http/routes.h"

// Finds and removes lines of a request's collection. Those that are taken down count too, or a lift would
// bring them back.
namespace prefixsort {

// Visits the lines with these starts, which ascend and are as `start_of` gives them.
void visit_stored(const ApiCall& call, const std::vector<std::string>& starts,
                  const std::function<void(const std::string& start, std::string_view line)>& visit);

// A request's text while it waits without a turn. A long one lies in a file.
class ParkedText {
 public:
  ParkedText(const ApiCall& call, std::string text);

  std::string read() const { return file_.is_open() ? file_.read_at(0, file_.size()) : text_; }

 private:
  std::string text_;
  File file_;
};

// A post's removal joins the row of appends, and so counts towards no `--keep`.
enum class Remover : uint8_t { kDelete, kPost };

// Removes the lines that `find` gives once the table's earlier jobs have ended, and returns how many they
// were. Later jobs and posts wait meanwhile. The caller holds a place and no turn; `find` is run in one.
uint64_t remove_in_turn(const ApiCall& call, Remover remover,
                        const std::function<std::set<std::string>()>& find);

// Other than an append.
bool has_open_job(const ApiCall& call);

}  // namespace prefixsort
