/* Sets of small numbers, as bit masks. */
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define BELOW(n) (BIT(n) - 1)
#define ADD(set, n) set = set | BIT(n)
#define DROP(set, n) set = set & ~BIT(n)
