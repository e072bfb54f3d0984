#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "client/json.h"

namespace prefixsort {

// A capture in an index: `SURT TIMESTAMP` and then either CDX columns or, in CDXJ, a JSON object.
// The text must outlive it.
class CdxLine {
 public:
  explicit CdxLine(std::string_view text);

  std::string_view text() const { return text_; }
  std::string_view urlkey() const { return urlkey_; }
  std::string_view timestamp() const { return timestamp_; }
  bool is_cdxj() const { return rest_.starts_with('{'); }

  // All fields that can be told, by pywb's names. Unless the line is understood in full, all that follows its
  // timestamp is the field "rest".
  const Json& fields() const;
  // Also by wayback's names.
  std::optional<std::string> field(std::string_view name) const;
  // The same, but throws kUsage if the field may lie in a part of the line that is not understood.
  std::optional<std::string> certain_field(std::string_view name) const;
  bool is_understood() const;
  // Throws kUsage if this is a CDX line, and no such line has the field.
  void check_can_have(std::string_view name) const;
  // Leaves `text` as it is.
  void set_field(const std::string& name, const std::string& value);

 private:
  std::string_view text_;
  std::string_view urlkey_;
  std::string_view timestamp_;
  std::string_view rest_;
  mutable bool is_understood_ = false;
  mutable Json fields_;  // null until they are needed
};

// pywb's name for a field, such as "status" for wayback's "statuscode".
std::string_view pywb_name(std::string_view name);

}  // namespace prefixsort
