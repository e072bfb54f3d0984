#pragma once

#include <string_view>
#include <vector>

namespace prefixsort {

// All that a CDX line may have after its timestamp, by pywb's names.
const std::vector<std::string_view>& cdx_column_names();

struct CdxField {
  std::string_view name;
  std::string_view value;
  bool is_string = true;  // or else the value is some other JSON
};

struct CdxColumns {
  std::vector<CdxField> fields;  // only those that are certain
  bool is_whole = false;
};

// Reads what follows a CDX line's timestamp:
//
//   url mime status digest redirect robotflags length offset filename
//   `-head-'               `---------------- tail ------------------'
//
// Indexers leave spaces in values, so columns are counted from the digest. A head or tail that can be read in
// two ways, or in none, is left out.
CdxColumns parse_cdx_columns(std::string_view urlkey, std::string_view text);

}  // namespace prefixsort
