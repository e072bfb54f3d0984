#pragma once

#include <set>

#include "cdx/cdx_line.h"
#include "client/json.h"
#include "http/read_response.h"

namespace prefixsort {

constexpr std::string_view kOutbackFields =
    "urlkey,timestamp,url,mime,status,digest,redirecturl,robotflags,length,offset,filename";

// Our name for one of OutbackCDX's fields.
std::string_view own_field_name(std::string_view name);

// Answers one of OutbackCDX's queries by a query to the CDX server, whose lines it words anew.
class OutbackAnswer : private ReadResponse {
 public:
  OutbackAnswer(const ApiCall& call, ReadResponse& response) : call_(call), response_(response) {}
  ~OutbackAnswer() override = default;

 protected:
  void add_parameter(std::string_view name, std::string_view value);
  // Filters and `collapse` are to see this field as the answer shows it.
  void reword(std::string_view field) { reworded_.emplace(own_field_name(field)); }
  // Writes `opening`, and gives each line to `take` until that returns false.
  void run(std::string content_type, std::string opening);
  virtual bool take(const CdxLine& line) = 0;
  int64_t came_unix_ms() const { return call_.came_unix_ms; }
  void put(std::string_view text) { response_.write(text); }

 private:
  void start(const pb::TableSummary& version, ResponseHead head, BodyKeys keys) override;
  void write(std::string_view line) override;
  void note_key(std::string_view key) override { response_.note_key(key); }
  void count_read(uint64_t bytes) override { response_.count_read(bytes); }
  ReadWatcher watcher() override { return response_.watcher(); }

  const ApiCall& call_;
  ReadResponse& response_;
  std::string target_ = "/?gzip=false";
  std::set<std::string> reworded_;
  std::string content_type_;
  std::string opening_;
};

// By OutbackCDX's names and types. What the line lacks is "-", or null if it would be a number.
std::string outback_json(const CdxLine& line, std::string_view name);
std::string outback_text(const CdxLine& line, std::string_view name);
// The offset and file of its record, if it is understood and has both.
std::optional<std::string> record_of(const CdxLine& line);

void answer_plain_query(const ApiCall& call, ReadResponse& response);
void answer_xml_query(const ApiCall& call, ReadResponse& response);

}  // namespace prefixsort
