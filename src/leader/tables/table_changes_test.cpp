#include "leader/tables/table_changes.h"

#include "leader/test_records.h"

namespace prefixsort {
namespace {

class TableChangesTest : public RecordsTest {
 protected:
  void store(const std::string& dataset) { records_.write(Records::Change().put_dataset(dataset, 1), {}); }
  pb::Remove removal_of(const std::string& dataset) {
    pb::Remove request;
    request.set_name(dataset);
    request.set_dataset(true);
    request.set_request(++last_request_);
    request.set_ticket(give_ticket(records_).number());
    return request;
  }

  uint64_t last_request_ = 0;
};

TEST_F(TableChangesTest, ARepeatNeverActsAgainHoweverManyCameBetween) {
  store("kept");
  const pb::Remove first = removal_of("kept");
  remove_once(records_, first);
  store("kept");
  for (int others = 1; others < 2100; ++others) {
    store("other");
    remove_once(records_, removal_of("other"));
    ASSERT_FALSE(records_.datasets().contains("other"));
    if (others < 1024) {
      remove_once(records_, first);
    } else {
      ASSERT_THROW(remove_once(records_, first), Error);
    }
    ASSERT_TRUE(records_.datasets().contains("kept"));
  }
}

}  // namespace
}  // namespace prefixsort
