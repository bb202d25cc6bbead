#include <gtest/gtest.h>

#include "worker/task_items.h"

namespace neap {
namespace {

/// A task that has declared reads of the named items "a" and "b", which have changed since it started.
class NamedRead : public testing::Test {
 protected:
  std::string read_item(std::string_view name) {
    const abi::ItemView view = items_.access_item({make_named_item_id(name)}, [](const abi::Access& access) {
      return ItemSnapshot{access, true, Buffer::copy_from("new")};
    });
    return {static_cast<const char*>(view.data), view.size};
  }

 private:
  std::vector<ItemSnapshot> snapshots_{{{make_named_item_id("a")}, true, Buffer::copy_from("old")},
                                       {{make_named_item_id("b")}, true, Buffer::copy_from("old")}};
  EffectBudget budget_;
  TaskItems items_{snapshots_, budget_};
};

TEST_F(NamedRead, EachDeclarationServesOneReadWithoutARequest) {
  EXPECT_EQ(read_item("b"), "old");
  EXPECT_EQ(read_item("a"), "old");
  EXPECT_EQ(read_item("a"), "new");
}

TEST_F(NamedRead, NoDeclaredValueFollowsALaterValue) {
  EXPECT_EQ(read_item("undeclared"), "new");
  EXPECT_EQ(read_item("a"), "new");
}

}  // namespace
}  // namespace neap
