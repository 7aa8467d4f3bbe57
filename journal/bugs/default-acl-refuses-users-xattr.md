# A default ACL kept a restore from setting `user.*` attributes

**Found by** an independent test, by a model.

**How it showed.** A restore that wasn't root's named such an attribute as a failure in a few random trees.

**Cause.** Under a default ACL that doesn't let the owner write, a new file lacks that right, and setting the attribute takes it.

**Fix.** The owner gets the right until the mode is set.

**Test.** `reading::accounting::a_users_xattr_is_restored_under_a_default_acl_that_lets_no_owner_write`.
